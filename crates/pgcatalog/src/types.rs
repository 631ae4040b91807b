//! The types of `pg_type`, and how the evaluator holds each.

use trefoil_scalar::Type;

/// The type of an expression: one that functions know, and perhaps a special meaning on top of it.
#[derive(Clone, Copy, Debug, Eq)]
pub(crate) struct Ty {
    pub base: Type,
    /// If `base` is an array, this is said of its elements, unless it is itself about arrays.
    pub alias: Option<Alias>,
    /// It is carried with the type, but two types are the same whatever it is.
    pub collation: Collation,
}

impl PartialEq for Ty {
    fn eq(&self, other: &Self) -> bool {
        (self.base, self.alias) == (other.base, other.alias)
    }
}

/// Which characters of a text are letters: all of Unicode's by default, and ASCII's in C. Where
/// several meet, the greatest wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Collation {
    Default,
    C,
    /// Written with `COLLATE`, within the same expression.
    ExplicitDefault,
    ExplicitC,
}

impl Collation {
    pub fn is_c(self) -> bool {
        matches!(self, Self::C | Self::ExplicitC)
    }
}

/// The types that only the catalog has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Alias {
    Name,
    /// `"char"`, which is text of at most one byte.
    Char,
    Json,
    /// An oid that is read and written as the name of its object, such as `regclass`.
    Reg(Object),
    /// `int2vector` or `oidvector`: an array whose subscripts start at 0.
    Vector,
    /// A vector that has been cast to an array, and keeps its subscripts.
    FromZero,
    /// What `_pg_expandarray` gives: an element `x` and its number `n`, held as an array of two.
    Numbered,
    /// The text of a value of the type with this oid, on its way to a client.
    Spelt(i64),
}

/// The kinds of object that an oid can be named as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Object {
    Relation,
    Type,
    Function,
    Schema,
    Role,
}

/// One row of `pg_type`, and that of its array type.
pub(crate) struct PgType {
    pub oid: i64,
    pub array_oid: i64,
    pub name: &'static str,
    /// As `format_type` writes it.
    pub sql_name: &'static str,
    /// Bytes, or -1 if that varies.
    pub length: i64,
    pub category: &'static str,
    /// What the names of its input and output functions begin with. Some drivers tell types by those.
    pub stem: &'static str,
    pub ty: Ty,
}

macro_rules! types {
    ($($oid:literal $array:literal $name:literal $sql:literal $length:literal, $category:literal
        $stem:literal $base:expr $(, $alias:expr)?;)*) => {
        &[$(PgType {
            oid: $oid, array_oid: $array, name: $name, sql_name: $sql, length: $length,
            category: $category, stem: $stem,
            ty: Ty::new($base, types!(@alias $($alias)?)),
        }),*]
    };
    (@alias) => { None };
    (@alias $alias:expr) => { Some($alias) };
}

/// Where two are held alike, an expression has the type of the first.
pub(crate) static TYPES: &[PgType] = {
    use {Alias::*, Type::*};
    types! {
        16 1000 "bool" "boolean" 1, "B" "bool" Bool;
        17 1001 "bytea" "bytea" -1, "U" "bytea" Bytea;
        18 1002 "char" "\"char\"" 1, "Z" "char" Text, Char;
        19 1003 "name" "name" 64, "S" "name" Text, Name;
        20 1016 "int8" "bigint" 8, "N" "int8" Int8;
        21 1005 "int2" "smallint" 2, "N" "int2" Int2;
        22 1006 "int2vector" "int2vector" -1, "A" "int2vector" Array(&Int2), Vector;
        23 1007 "int4" "integer" 4, "N" "int4" Int4;
        24 1008 "regproc" "regproc" 4, "N" "regproc" Oid, Reg(Object::Function);
        25 1009 "text" "text" -1, "S" "text" Text;
        26 1028 "oid" "oid" 4, "N" "oid" Oid;
        30 1013 "oidvector" "oidvector" -1, "A" "oidvector" Array(&Oid), Vector;
        114 199 "json" "json" -1, "U" "json_" Text, Json;
        700 1021 "float4" "real" 4, "N" "float4" Float4;
        701 1022 "float8" "double precision" 8, "N" "float8" Float8;
        1043 1015 "varchar" "character varying" -1, "S" "varchar" Varchar;
        1042 1014 "bpchar" "character" -1, "S" "bpchar" Varchar;
        1082 1182 "date" "date" 4, "D" "date_" Date;
        1083 1183 "time" "time without time zone" 8, "D" "time_" Time;
        1114 1115 "timestamp" "timestamp without time zone" 8, "D" "timestamp_" Timestamp;
        1184 1185 "timestamptz" "timestamp with time zone" 8, "D" "timestamptz_" Timestamptz;
        1186 1187 "interval" "interval" 16, "T" "interval_" Interval;
        1700 1231 "numeric" "numeric" -1, "N" "numeric_" Numeric;
        2205 2210 "regclass" "regclass" 4, "N" "regclass" Oid, Reg(Object::Relation);
        2206 2211 "regtype" "regtype" 4, "N" "regtype" Oid, Reg(Object::Type);
        4089 4090 "regnamespace" "regnamespace" 4, "N" "regnamespace" Oid, Reg(Object::Schema);
        4096 4097 "regrole" "regrole" 4, "N" "regrole" Oid, Reg(Object::Role);
    }
};

/// The oid and the name of each type that only stands in functions' signatures.
pub(crate) const PSEUDO_TYPES: [(i64, &str); 10] = [
    (705, "unknown"),
    (2276, "any"),
    (2277, "anyarray"),
    (2283, "anyelement"),
    (2249, "record"),
    (2275, "cstring"),
    (2278, "void"),
    (2279, "trigger"),
    (2281, "internal"),
    (3838, "event_trigger"),
];

const SYNONYMS: &[(&str, &str)] =
    &[("int", "int4"), ("float", "float8"), ("decimal", "numeric"), ("char", "bpchar")];

/// A column's modifiers as one number, as `atttypmod` has them.
pub(crate) fn modifier(ty: &trefoil_model::SqlType) -> i64 {
    i64::from(match ty.modifiers[..] {
        [precision, scale] => (precision << 16 | scale & 0x7ff) + 4,
        [length] if ty.name == "varchar" => length + 4,
        [digits] => digits,
        _ => -1,
    })
}

/// The name of a type, as [`format`] gives it, with the modifiers that such a number stands for.
pub(crate) fn with_modifier(name: &str, modifier: i64) -> String {
    let (name, brackets) = name.strip_suffix("[]").map_or((name, ""), |it| (it, "[]"));
    match (name, name.split_once(" with")) {
        ("numeric", _) => {
            let (precision, scale) = ((modifier - 4) >> 16, ((modifier - 4) & 0x7ff ^ 1024) - 1024);
            format!("numeric({precision},{scale}){brackets}")
        }
        ("character varying" | "character", _) => format!("{name}({}){brackets}", modifier - 4),
        (_, Some((time, zone))) => format!("{time}({modifier}) with{zone}{brackets}"),
        _ => [name, brackets].concat(),
    }
}

/// A type as it is written in SQL.
pub(crate) struct TypeName {
    pub entry: &'static PgType,
    pub is_array: bool,
    /// Whether it has a length or a precision.
    pub is_modified: bool,
}

impl TypeName {
    pub fn parse(written: &str) -> Option<Self> {
        let written = written.trim().to_lowercase();
        let (name, is_array) =
            written.strip_suffix("[]").map_or((&*written, false), |it| (it, true));
        let name = name.strip_prefix("pg_catalog.").unwrap_or(name);
        let modified = name.split_once('(').zip(name.split_once(')'));
        let name =
            modified.map_or(name.into(), |((before, _), (_, after))| [before, after].concat());
        let name = SYNONYMS.iter().find(|(from, _)| *from == name).map_or(&*name, |(_, to)| to);
        let (name, is_array) = match name.trim_matches('"').strip_prefix('_') {
            Some(element) => (element, true),
            None => (name.trim_matches('"'), is_array),
        };
        let entry = TYPES.iter().find(|it| it.name == name || it.sql_name == name)?;
        Some(Self { entry, is_array, is_modified: modified.is_some() })
    }

    pub fn oid(&self) -> i64 {
        if self.is_array { self.entry.array_oid } else { self.entry.oid }
    }

    pub fn ty(&self) -> Ty {
        if self.is_array { self.entry.ty.array() } else { self.entry.ty }
    }
}

/// The type with this oid, and whether the oid is that of its arrays.
pub(crate) fn by_oid(oid: i64) -> Option<(&'static PgType, bool)> {
    let entry = TYPES.iter().find(|it| it.oid == oid || it.array_oid == oid)?;
    Some((entry, entry.array_oid == oid))
}

/// The name of a type as `format_type` writes it.
pub(crate) fn format(oid: i64) -> Option<String> {
    let pseudo = || PSEUDO_TYPES.iter().find(|it| it.0 == oid).map(|it| it.1.to_owned());
    let real =
        by_oid(oid).map(|(it, is_array)| [it.sql_name, if is_array { "[]" } else { "" }].concat());
    real.or_else(pseudo)
}

// How PostgreSQL would store a value of a given length. Tools show these, and nothing depends on them.

pub(crate) fn is_by_value(length: i64) -> bool {
    (1..=8).contains(&length)
}

pub(crate) fn alignment(length: i64) -> &'static str {
    match length {
        1 | 64 => "c",
        2 => "s",
        8 | 16 => "d",
        _ => "i",
    }
}

pub(crate) fn storage(length: i64) -> &'static str {
    if length < 0 { "x" } else { "p" }
}

impl From<Type> for Ty {
    fn from(base: Type) -> Self {
        Self::new(base, None)
    }
}

impl Ty {
    pub const JSON: Self = Self::new(Type::Text, Some(Alias::Json));

    /// A type with its own collation.
    pub const fn new(base: Type, alias: Option<Alias>) -> Self {
        let is_name = matches!(alias, Some(Alias::Name));
        Self { base, alias, collation: if is_name { Collation::C } else { Collation::Default } }
    }

    /// This type, as that of a value which is made from some others. It has their collation, if any has one.
    pub fn made_from(self, operands: impl IntoIterator<Item = Self>) -> Self {
        let own = Self::new(self.base, self.alias);
        let of_operand = |it: Self| match it.is_unknown() {
            true => Some(it.collation.max(own.collation)),
            false => (it.collation_oid() != 0).then_some(it.collation),
        };
        match operands.into_iter().filter_map(of_operand).max() {
            Some(collation) if own.collation_oid() != 0 => Self { collation, ..own },
            _ => own,
        }
    }

    /// This type, outside the query that has it as a column.
    pub fn implicit(self) -> Self {
        Self {
            collation: if self.collation.is_c() { Collation::C } else { Collation::Default },
            ..self
        }
    }

    pub fn reg(object: Object) -> Self {
        Self::new(Type::Oid, Some(Alias::Reg(object)))
    }

    pub fn is_unknown(self) -> bool {
        self.base == Type::Unknown
    }

    /// Whether its values are whole numbers, which compare without being converted.
    pub fn is_integral(self) -> bool {
        self.base.is_integer() || self.base == Type::Oid
    }

    pub fn array(self) -> Self {
        Self { base: self.base.array(), ..self }
    }

    /// The type of its elements, if it is an array.
    pub fn element(self) -> Option<Self> {
        let base = self.base.element().filter(|_| self.alias != Some(Alias::Numbered))?;
        Some(Self { base, alias: self.alias.filter(|_| self.lower_bound() == 1), ..self })
    }

    /// The oid of the type's own collation, or 0 if it has none.
    pub fn collation_oid(self) -> i64 {
        let ty = self.element().unwrap_or(self);
        match ty.alias {
            Some(Alias::Name) => 950,
            None if ty.base.is_string() => 100,
            _ => 0,
        }
    }

    /// The subscript of an array's first element.
    pub fn lower_bound(self) -> i64 {
        i64::from(!matches!(self.alias, Some(Alias::Vector | Alias::FromZero)))
    }

    pub fn oid(self) -> i64 {
        if let Some(Alias::Spelt(oid)) = self.alias {
            return oid;
        }
        let find = |ty: Self| {
            let ty = if ty.base == Type::Decimal { Type::Numeric.into() } else { ty };
            TYPES.iter().find(|it| it.ty == ty)
        };
        let of_array = || self.element().and_then(find).map(|it| it.array_oid);
        find(self).map(|it| it.oid).or_else(of_array).unwrap_or(PSEUDO_TYPES[0].0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_spelling_of_a_type_finds_its_oid() {
        for (written, oid) in [
            ("INT", Some(23)),
            ("pg_catalog.int2[]", Some(1005)),
            ("_float8", Some(1022)),
            ("\"char\"", Some(18)),
            ("char(3)", Some(1042)),
            ("timestamp(3) with time zone", Some(1184)),
            ("hstore", None),
        ] {
            assert_eq!(TypeName::parse(written).map(|it| it.oid()), oid, "{written}");
        }
    }
}
