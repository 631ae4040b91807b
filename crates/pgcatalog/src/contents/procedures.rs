//! `pg_proc` and `pg_aggregate`: the functions that queries can call, and those that `pg_type` names.

use std::sync::LazyLock;

use trefoil_scalar::{Function, Parameter, aggregates};

use super::server::INTERNAL;
use super::{Rows, array, row};
use crate::catalog::{Catalog, OWNER, PG_CATALOG};
use crate::types::{PSEUDO_TYPES, TYPES, Ty};

const FIRST_OID: i64 = 7000;

pub(crate) struct Procedure {
    pub oid: i64,
    pub name: String,
    /// The oids of the types that it takes, and of the one that it gives.
    pub parameters: Vec<i64>,
    pub result: i64,
    pub is_aggregate: bool,
}

pub(super) fn type_oid(parameter: &Parameter) -> i64 {
    let [_, any, any_array, any_element, ..] = PSEUDO_TYPES.map(|(oid, _)| oid);
    match *parameter {
        Parameter::Exactly(ty) => Ty::from(ty).oid(),
        Parameter::Element => any_element,
        Parameter::Array => any_array,
        Parameter::Any => any,
    }
}

pub(crate) static PROCEDURES: LazyLock<Vec<Procedure>> = LazyLock::new(|| {
    let (unknown, _) = PSEUDO_TYPES[0];
    let stems = TYPES.iter().map(|it| it.stem).chain(["array_"]);
    let of_types =
        stems.flat_map(|stem| ["in", "out", "recv", "send"].map(|suffix| [stem, suffix].concat()));
    let described = |it: &Function, is_aggregate| {
        let parameters = it.parameters.iter().map(type_oid).collect();
        (it.name.to_owned(), parameters, type_oid(&it.returns), is_aggregate)
    };
    let callable = trefoil_scalar::all()
        .filter(|it| it.name.starts_with(char::is_alphabetic) && !it.takes_decimal())
        .map(|it| described(it, false))
        .chain(aggregates().map(|it| described(it, true)));
    let mut all: Vec<_> =
        of_types.map(|name| (name, vec![unknown], unknown, false)).chain(callable).collect();
    // Every node must give a function the same oid.
    all.sort();
    let numbered = |((name, parameters, result, is_aggregate), oid)| Procedure {
        oid,
        name,
        parameters,
        result,
        is_aggregate,
    };
    all.into_iter().zip(FIRST_OID..).map(numbered).collect()
});

/// The oid of the first function with this name.
pub(super) fn oid_of(name: &str) -> i64 {
    FIRST_OID + PROCEDURES.partition_point(|it| *it.name < *name) as i64
}

pub(super) fn pg_proc(rows: &mut Rows, _: &Catalog) {
    for it in PROCEDURES.iter() {
        row!(rows, oid: it.oid, proname: &*it.name, pronamespace: PG_CATALOG, proowner: OWNER,
            prolang: INTERNAL, procost: 1.0, prokind: if it.is_aggregate { "a" } else { "f" },
            provolatile: "s", proparallel: "s", pronargs: it.parameters.len(), prorettype: it.result,
            proargtypes: array(it.parameters.iter().copied()), prosrc: &*it.name);
    }
}

pub(super) fn pg_aggregate(rows: &mut Rows, _: &Catalog) {
    for it in PROCEDURES.iter().filter(|it| it.is_aggregate) {
        let has_fraction = it.name.starts_with("percentile_");
        row!(rows, aggfnoid: it.oid, aggkind: if has_fraction || it.name == "mode" { "o" } else { "n" },
            aggnumdirectargs: i64::from(has_fraction), aggfinalmodify: "r", aggmfinalmodify: "r");
    }
}
