//! What Flight SQL's metadata calls answer: the server, its tables, their keys and the column types.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, Int32Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema};
use arrow_flight::error::FlightError;
use arrow_flight::sql::metadata::{
    SqlInfoData, SqlInfoDataBuilder, XdbcTypeInfo, XdbcTypeInfoDataBuilder,
};
use arrow_flight::sql::{
    Command, CommandGetPrimaryKeys, Nullable, Searchable, SqlInfo, SqlSupportedTransaction,
    XdbcDataType,
};
use trefoil_model::{ColumnType, ErrorKind, Result, Table, find_named};
use trefoil_session::Session;

use super::results::portable_field;

pub(super) const CATALOG: &str = "trefoil";
pub(super) const SCHEMA: &str = "public";
const TABLE_TYPE: &str = "TABLE";
const VIEW_TYPE: &str = "VIEW";

static SERVER: LazyLock<SqlInfoData> = LazyLock::new(|| {
    use SqlInfo::*;
    let mut info = SqlInfoDataBuilder::new();
    info.append(FlightSqlServerName, "Trefoil");
    info.append(FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    // That of the format, which is what Schema.fbs states.
    info.append(FlightSqlServerArrowVersion, "1.3");
    info.append(FlightSqlServerTransaction, SqlSupportedTransaction::None as i32);
    info.append(SqlIdentifierQuoteChar, "\"");
    info.append(SqlSearchStringEscape, "\\");
    info.append(SqlCatalogTerm, "database");
    info.append(SqlSchemaTerm, "schema");
    info.append(SqlProcedureTerm, "function");
    info.append(SqlExtraNameCharacters, "");
    // The numbers of the specification's enumerations: lower case, no change of case, and nulls last.
    info.append(SqlIdentifierCase, 3);
    info.append(SqlQuotedIdentifierCase, 0);
    info.append(SqlNullOrdering, 0);
    for list in [
        SqlKeywords,
        SqlNumericFunctions,
        SqlStringFunctions,
        SqlSystemFunctions,
        SqlDatetimeFunctions,
    ] {
        info.append(list, &[] as &[&str]);
    }
    for yes in [
        FlightSqlServerSql,
        FlightSqlServerBulkIngestion,
        SqlDdlSchema,
        SqlDdlTable,
        SqlAllTablesAreSelectable,
        SqlSupportsColumnAliasing,
        SqlNullPlusNullIsNull,
        SqlSupportsTableCorrelationNames,
        SqlSupportsExpressionsInOrderBy,
        SqlSupportsOrderByUnrelated,
        SqlSupportsLikeEscapeClause,
        SqlCatalogAtStart,
        SqlCorrelatedSubqueriesSupported,
        SqlBatchUpdatesSupported,
    ] {
        info.append(yes, true);
    }
    for no in [
        FlightSqlServerReadOnly,
        FlightSqlServerSubstrait,
        FlightSqlServerCancel,
        FlightSqlServerIngestTransactionsSupported,
        SqlDdlCatalog,
        SqlTransactionsSupported,
        SqlSavepointsSupported,
        SqlNamedParametersSupported,
        SqlStoredProceduresSupported,
        SqlSelectForUpdateSupported,
        SqlSupportsDifferentTableCorrelationNames,
    ] {
        info.append(no, false);
    }
    info.build().expect("every value has a type that the format allows")
});

/// The whole answer to a metadata command.
pub(super) async fn answer(session: &Session, command: Command) -> Result<RecordBatch> {
    let batch = match command {
        Command::CommandGetSqlInfo(command) => command.into_builder(&SERVER).build(),
        Command::CommandGetXdbcTypeInfo(command) => column_types(command.data_type),
        Command::CommandGetCatalogs(command) => {
            let mut builder = command.into_builder();
            builder.append(CATALOG);
            builder.build()
        }
        Command::CommandGetDbSchemas(command) => {
            check_pattern(&command.db_schema_filter_pattern)?;
            let mut builder = command.into_builder();
            let tables = session.tables().await?;
            let schemas = BTreeSet::from_iter(tables.iter().map(|it| it.schema()).chain([SCHEMA]));
            schemas.into_iter().for_each(|schema| builder.append(CATALOG, schema));
            builder.build()
        }
        Command::CommandGetTableTypes(command) => {
            let mut builder = command.into_builder();
            builder.append(TABLE_TYPE);
            builder.append(VIEW_TYPE);
            builder.build()
        }
        Command::CommandGetTables(command) => {
            check_pattern(&command.db_schema_filter_pattern)?;
            check_pattern(&command.table_name_filter_pattern)?;
            let mut builder = command.into_builder();
            let mut append = |table: &Arc<Table>| {
                let kind = if table.view().is_some() { VIEW_TYPE } else { TABLE_TYPE };
                builder.append(CATALOG, table.schema(), table.own_name(), kind, &described(table))
            };
            session.tables().await?.iter().try_for_each(&mut append).and_then(|()| builder.build())
        }
        Command::CommandGetPrimaryKeys(command) => primary_key(&command, &session.tables().await?),
        Command::CommandGetImportedKeys(_)
        | Command::CommandGetExportedKeys(_)
        | Command::CommandGetCrossReference(_) => Ok(no_foreign_keys()),
        other => {
            return Err(
                ErrorKind::Unsupported.error(format!("{} is not supported", other.type_url()))
            );
        }
    };
    batch.map_err(|error| ErrorKind::InvalidParameter.error(error.to_string()))
}

/// A pattern is compiled in the node, into hundreds of times its size.
fn check_pattern(pattern: &Option<String>) -> Result<()> {
    /// Room for the longest name with every character escaped.
    const MAX_BYTES: usize = 2 * trefoil_model::MAX_NAME_BYTES;
    if pattern.as_ref().is_some_and(|pattern| pattern.len() > MAX_BYTES) {
        return Err(ErrorKind::TooLarge.error(format!("a pattern has at most {MAX_BYTES} bytes")));
    }
    Ok(())
}

/// Whether a catalog and a schema that a client has given, or left out, are ours. An empty name asks
/// for what is in none.
pub(super) fn is_ours(catalog: &Option<String>, schema: &Option<String>) -> bool {
    let fits = |given: &Option<String>, ours| given.as_ref().is_none_or(|it| it == ours);
    fits(catalog, CATALOG) && fits(schema, SCHEMA)
}

/// A table's columns, each with the name of its SQL type where drivers look for that.
fn described(table: &Table) -> Schema {
    let (key, zone) = (table.key(), "+00:00".into());
    let fields = table.declared().into_iter().map(|(at, column)| {
        let ty = trefoil_scalar::Type::named(&column.ty.name).unwrap_or_default();
        let stored = table.columns.get(at).filter(|_| table.converted(at).is_none());
        let name = stored.map_or(ty.to_string(), |it| it.ty.sql_name().into());
        let field =
            Field::new(column.name, ty.arrow(&zone), !column.not_null && !key.contains(&at));
        let decimals = super::numerics::decimals(&column.ty.modifiers);
        let field = decimals.into_iter().fold(field, Field::with_data_type);
        portable_field(&field).with_metadata([("ARROW:FLIGHT:SQL:TYPE_NAME".into(), name)].into())
    });
    Schema::new(Vec::from_iter(fields))
}

fn primary_key(
    command: &CommandGetPrimaryKeys,
    tables: &[Arc<Table>],
) -> Result<RecordBatch, FlightError> {
    // A schema that is left out does not narrow the search.
    let mut schemas = BTreeSet::from_iter(tables.iter().map(|it| it.schema()));
    schemas.retain(|schema| command.db_schema.as_ref().is_none_or(|it| it == schema));
    let mut rows = Vec::new();
    for schema in schemas.into_iter().filter(|_| is_ours(&command.catalog, &None)) {
        let within = tables.iter().filter(|it| it.schema() == schema);
        if let Some(table) = find_named(within.map(|it| (it.own_name(), it)), &command.table) {
            let columns =
                table.key().into_iter().filter_map(|at| Some(table.declared_at(at)?.name));
            rows.extend(columns.zip(1..).map(|(column, place)| (table, column, place)));
        }
    }
    let texts = |text: &dyn Fn(&Table, &str) -> String| {
        Arc::new(StringArray::from_iter_values(rows.iter().map(|it| text(it.0, &it.1)))) as ArrayRef
    };
    Ok(RecordBatch::try_from_iter_with_nullable([
        ("catalog_name", texts(&|_, _| CATALOG.into()), true),
        ("db_schema_name", texts(&|table, _| table.schema().into()), true),
        ("table_name", texts(&|_, _| command.table.clone()), false),
        ("column_name", texts(&|_, column| column.into()), false),
        ("key_sequence", Arc::new(Int32Array::from_iter_values(rows.iter().map(|it| it.2))), false),
        ("key_name", texts(&|table, _| table.key_name()), true),
    ])?)
}

fn no_foreign_keys() -> RecordBatch {
    let mut fields = Vec::new();
    for side in ["pk", "fk"] {
        for (name, is_nullable) in
            [("catalog", true), ("db_schema", true), ("table", false), ("column", false)]
        {
            fields.push(Field::new(format!("{side}_{name}_name"), DataType::Utf8, is_nullable));
        }
    }
    fields.push(Field::new("key_sequence", DataType::Int32, false));
    fields
        .extend(["fk_key_name", "pk_key_name"].map(|name| Field::new(name, DataType::Utf8, true)));
    fields.extend(
        ["update_rule", "delete_rule"].map(|name| Field::new(name, DataType::UInt8, false)),
    );
    RecordBatch::new_empty(Arc::new(Schema::new(fields)))
}

fn column_types(only: Option<i32>) -> Result<RecordBatch, FlightError> {
    let mut types = XdbcTypeInfoDataBuilder::new();
    for (ty, data_type) in [
        (ColumnType::Boolean, XdbcDataType::XdbcBit),
        (ColumnType::Int16, XdbcDataType::XdbcSmallint),
        (ColumnType::Int32, XdbcDataType::XdbcInteger),
        (ColumnType::Int64, XdbcDataType::XdbcBigint),
        (ColumnType::Float32, XdbcDataType::XdbcReal),
        (ColumnType::Float64, XdbcDataType::XdbcDouble),
        (ColumnType::Text, XdbcDataType::XdbcVarchar),
        (ColumnType::Timestamp, XdbcDataType::XdbcTimestamp),
    ] {
        let quote = matches!(ty, ColumnType::Text | ColumnType::Timestamp).then(|| "'".to_owned());
        types.append(XdbcTypeInfo {
            type_name: ty.sql_name().into(),
            data_type,
            sql_data_type: data_type,
            literal_prefix: quote.clone(),
            literal_suffix: quote,
            nullable: Nullable::NullabilityNullable,
            case_sensitive: ty == ColumnType::Text,
            searchable: Searchable::Full,
            ..XdbcTypeInfo::default()
        });
    }
    types.build()?.record_batch(only)
}
