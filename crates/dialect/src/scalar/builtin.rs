//! Presents the table of [`trefoil_scalar`] to DataFusion, as one function for each name.
//!
//! The binder has already converted the arguments, so their Arrow types identify the signature on
//! any node. Only a decimal looks the same as a double, so functions of decimals have other names.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::Array;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    Case, ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    TypeSignature, Volatility, lit,
};
use trefoil_scalar::number::parse_float;
use trefoil_scalar::{Argument, Function, Numeric, Type};
use trefoil_sql::failure::into_datafusion;

/// The functions, for a connection in this time zone.
pub fn all(zone: &str) -> impl Iterator<Item = Arc<ScalarUDF>> {
    let zone: Arc<str> = zone.into();
    let functions = trefoil_scalar::all().filter(|function| !function.is_comparison());
    let by_name: BTreeMap<_, _> = functions.map(|it| (name_in_plans(it), it)).collect();
    by_name.into_iter().map(move |(name, function)| {
        let any = vec![TypeSignature::VariadicAny, TypeSignature::Nullary];
        let volatility =
            if function.is_volatile() { Volatility::Volatile } else { Volatility::Immutable };
        Arc::new(ScalarUDF::from(Builtin {
            name,
            sql_name: function.name,
            takes_decimal: function.takes_decimal(),
            takes_local_time: false,
            zone: zone.clone(),
            signature: Signature::one_of(any, volatility),
        }))
    })
}

/// The same function for a `timestamp`, which equals no call for a `timestamptz`. DataFusion takes constants of the
/// two types for equal, and would compute just one of two such calls.
pub fn for_local_time(function: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    match function.inner().downcast_ref::<Builtin>() {
        Some(own) => Arc::new(Builtin { takes_local_time: true, ..own.clone() }.into()),
        None => function,
    }
}

/// The name under which DataFusion knows a signature.
pub fn name_in_plans(function: &Function) -> String {
    let name = match function.name {
        "+" => "add",
        "-" => "subtract",
        "*" => "multiply",
        "/" => "divide",
        other => other,
    };
    if function.takes_decimal() { format!("decimal_{name}") } else { name.into() }
}

/// The name in SQL and the arguments, if an expression calls a function, an operator or a cast.
pub fn called(expr: &Expr) -> Option<(&str, &[Expr])> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let builtin = call.func.inner().downcast_ref::<Builtin>();
    Some((builtin.map_or(call.name(), |it| it.sql_name), &call.args))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Builtin {
    name: String,
    sql_name: &'static str,
    takes_decimal: bool,
    takes_local_time: bool,
    /// The connection's.
    zone: Arc<str>,
    signature: Signature,
}

fn zone_of(ty: &DataType) -> Option<&Arc<str>> {
    match ty {
        DataType::Timestamp(_, zone) => zone.as_ref(),
        DataType::List(item) => zone_of(item.data_type()),
        _ => None,
    }
}

impl Builtin {
    /// The signature for these arguments, their types, and the type of the result.
    fn find(&self, arguments: &[DataType]) -> Result<(&'static Function, Vec<Type>, Type)> {
        let types: Option<Vec<_>> = arguments.iter().map(Type::of).collect();
        let found = types.and_then(|types| {
            let signatures = trefoil_scalar::named(self.sql_name).iter();
            let mut signatures = signatures.filter(|it| it.takes_decimal() == self.takes_decimal);
            let (function, result) =
                signatures.find_map(|it| Some((it, it.result_for(&types)?)))?;
            Some((function, types, result))
        });
        found.ok_or_else(|| internal_datafusion_err!("{} was given other types", self.name))
    }
}

impl ScalarUDFImpl for Builtin {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(self.find(types)?.2.arrow(types.iter().find_map(zone_of).unwrap_or(&self.zone)))
    }

    /// `tag = ANY ($1)` becomes a list once its parameter is bound, so that it prunes. A value that
    /// can be null is left alone, since DataFusion's simplifications of lists forget nulls.
    ///
    /// A `CASE` that chooses among decimal constants, and is then made a float, chooses among floats.
    ///
    /// A call that a constant null makes null computes no other argument, which could fail.
    fn simplify(&self, args: Vec<Expr>, info: &SimplifyContext) -> Result<ExprSimplifyResult> {
        if args.iter().any(|it| it.as_literal().is_some_and(ScalarValue::is_null)) {
            let types: Vec<_> =
                args.iter().map(|it| info.get_data_type(it)).collect::<Result<_>>()?;
            if self.find(&types).is_ok_and(|it| it.0.is_strict()) {
                let null = ScalarValue::try_from(self.return_type(&types)?)?;
                return Ok(ExprSimplifyResult::Simplified(lit(null)));
            }
        }
        if let ("float8", [Expr::Case(case)]) = (self.sql_name, &args[..])
            && let Some(case) = among_doubles(case.clone())
        {
            return Ok(ExprSimplifyResult::Simplified(Expr::Case(case)));
        }
        if let [value, Expr::Literal(ScalarValue::List(list), _), operator] = &args[..]
            && let ("any", Some("=")) | ("all", Some("<>")) =
                (self.sql_name, operator.as_literal().and_then(|it| it.try_as_str()?))
            && let Some(Some(items)) = list.iter().next()
            && let ty = items.data_type()
            && (ty.is_string() || ty.is_integer() || matches!(ty, DataType::Timestamp(..)))
            && items.null_count() == 0
            && !info.nullable(value)?
        {
            let item = |at| ScalarValue::try_from_array(&items, at).map(lit);
            let items = (0..items.len()).map(item).collect::<Result<_>>()?;
            let list = value.clone().in_list(items, self.sql_name == "all");
            return Ok(ExprSimplifyResult::Simplified(list));
        }
        Ok(ExprSimplifyResult::Original(args))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let types: Vec<_> = call.args.iter().map(ColumnarValue::data_type).collect();
        // The zone is taken from the plan, since the node that runs it may be set up for another.
        let zone = types.iter().chain([call.return_type()]).find_map(zone_of).unwrap_or(&self.zone);
        let (function, types, _) = self.find(&types)?;
        let argument = |value: &ColumnarValue| {
            Ok(match value {
                ColumnarValue::Array(it) => Argument { values: it.clone(), is_constant: false },
                ColumnarValue::Scalar(it) => Argument { values: it.to_array()?, is_constant: true },
            })
        };
        let arguments = call.args.iter().map(argument).collect::<Result<Vec<_>>>()?;
        let is_constant = !function.is_volatile() && arguments.iter().all(|it| it.is_constant);
        let rows = if is_constant { 1 } else { call.number_rows };
        if call.number_rows == 0 {
            return Ok(arrow::array::new_empty_array(call.return_type()).into());
        }
        let values = function.call(arguments, types, rows, zone).map_err(into_datafusion)?;
        Ok(if is_constant {
            ScalarValue::try_from_array(&values, 0)?.into()
        } else {
            values.into()
        })
    }
}

/// The same choice among doubles, if all its results are constant numerics that a double has room for.
fn among_doubles(mut case: Case) -> Option<Case> {
    for result in case.when_then_expr.iter_mut().map(|it| &mut it.1).chain(&mut case.else_expr) {
        let ScalarValue::LargeBinary(Some(bytes)) = result.as_literal()? else { return None };
        **result = lit(parse_float::<f64>(&Numeric::decode(bytes).to_string()).ok()?);
    }
    Some(case)
}

/// Whether a function is one of the table's.
pub fn is_one(function: &ScalarUDF) -> bool {
    function.inner().downcast_ref::<Builtin>().is_some()
}
