//! How large texts and patterns really are, once what they share or repeat is written out.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, make_array};
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use regex_syntax::hir::{Hir, HirKind};

const MAX_PATTERN_BYTES: usize = 1024;
/// Matching takes at most this many steps for each byte of text.
const MAX_POSITIONS: usize = 256;

/// The bytes that a column's values would take if none shared its text with another.
pub fn expanded_bytes(column: &ArrayRef) -> usize {
    let rows = column.len();
    let between = |values: &ArrayRef, first: usize, end: usize| {
        expanded_bytes(&values.slice(first, end - first))
    };
    let values = match column.data_type() {
        DataType::Utf8View => column.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => column.as_binary_view().total_buffer_bytes_used(),
        DataType::List(_) => {
            let (list, ends) = (column.as_list::<i32>(), column.as_list::<i32>().offsets());
            between(list.values(), ends[0] as usize, ends[rows] as usize)
        }
        DataType::LargeList(_) => {
            let (list, ends) = (column.as_list::<i64>(), column.as_list::<i64>().offsets());
            between(list.values(), ends[0] as usize, ends[rows] as usize)
        }
        DataType::FixedSizeList(..) => expanded_bytes(column.as_fixed_size_list().values()),
        DataType::Struct(_) => column.as_struct().columns().iter().map(expanded_bytes).sum(),
        DataType::Dictionary(..) => {
            rows.saturating_mul(longest(column.as_any_dictionary().values()))
        }
        // Any row of the rarer nested types may hold all that is below it.
        ty if ty.is_nested() || matches!(ty, DataType::RunEndEncoded(..)) => {
            let data = column.to_data();
            let below = data.child_data().iter().map(|it| expanded_bytes(&make_array(it.clone())));
            rows.saturating_mul(below.fold(0, usize::saturating_add))
        }
        ty => ty.primitive_width().map_or_else(
            || column.to_data().get_slice_memory_size().unwrap_or(usize::MAX),
            |width| width * rows,
        ),
    };
    // Even a null takes room when it is printed.
    values.saturating_add(rows)
}

/// The bytes of the longest of some values.
pub(super) fn longest(values: &ArrayRef) -> usize {
    match values.data_type() {
        DataType::Utf8View => values.as_string_view().lengths().max().unwrap_or(0) as usize,
        DataType::Utf8 => values.as_string::<i32>().offsets().lengths().max().unwrap_or(0),
        DataType::LargeBinary => {
            values.as_binary::<i64>().offsets().lengths().max().unwrap_or(0) + 16
        }
        ty if super::is_fixed(ty) => ty.primitive_width().unwrap_or(1),
        _ => (0..values.len()).map(|at| expanded_bytes(&values.slice(at, 1))).max().unwrap_or(0),
    }
}

/// No row of a batch takes more bytes than this.
pub fn widest_row(rows: &RecordBatch) -> usize {
    rows.columns().iter().map(|column| size_of::<u128>() + longest(column)).sum()
}

/// About the memory of a constant.
pub fn constant_bytes(constant: &ScalarValue) -> usize {
    match constant {
        ScalarValue::List(list) => size_of::<ScalarValue>() + expanded_bytes(list.values()),
        other => other.size(),
    }
}

/// Whether a regular expression is small, even with its counted repetitions written out.
pub fn is_small_pattern(pattern: &str) -> bool {
    let parsed = (pattern.len() <= MAX_PATTERN_BYTES).then(|| regex_syntax::parse(pattern).ok());
    parsed.flatten().is_some_and(|parsed| positions(&parsed) <= MAX_POSITIONS)
}

fn positions(pattern: &Hir) -> usize {
    match pattern.kind() {
        HirKind::Literal(literal) => literal.0.len(),
        // A class such as `\w` has hundreds of ranges, and is slow to compile.
        HirKind::Class(regex_syntax::hir::Class::Unicode(class)) => 1 + class.ranges().len() / 32,
        HirKind::Repetition(repeated) => {
            let times = repeated.max.unwrap_or(repeated.min).max(1) as usize;
            positions(&repeated.sub).saturating_mul(times)
        }
        other => other.subs().iter().map(positions).fold(1, usize::saturating_add),
    }
}
