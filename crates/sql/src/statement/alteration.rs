//! The parts of an `ALTER TABLE` or an `ALTER VIEW`.

use trefoil_model::{
    ColumnEdit, ColumnType, Declared, EMPTY_TEXT, Error, ErrorKind, OnDuplicate, Result, SqlType,
    TableChanges, cut_name,
};

use super::column_type::column_type;
use super::definition::{self, grains, layouts, list_in, shards};
use super::hypertables::{Hypertable, Key};
use super::materialized::timescale_option;
use super::objects::{cascade, unsupported};
use super::users;
use crate::lexer::{Lexer, Token};
use crate::literal;

/// One such part.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "variants and fields are named after their SQL")]
pub enum Alteration {
    Rename(String),
    SetSchema(String),
    RowSecurity(bool),
    Options(TableChanges),
    Owner(String),
    AddKey(Key),
    AddColumn { column: Declared, if_not_exists: bool, is_tag: bool },
    Retype { name: String, ty: SqlType, using: Option<String> },
    Column { name: String, edit: ColumnEdit, if_exists: bool, cascade: bool },
}

pub(super) fn parse(lexer: &mut Lexer) -> Result<Alteration> {
    const VERBS: &[&str] =
        &["add", "rename to", "rename", "drop", "alter", "set schema", "set", "reset"];
    let new_name = |lexer: &mut Lexer| Result::<_>::Ok(cut_name(&lexer.name()?).to_owned());
    if let Some(words) = lexer.any_of(&["enable row level security", "disable row level security"])
    {
        return Ok(Alteration::RowSecurity(words.starts_with("enable")));
    }
    if lexer.keywords("owner to") {
        return users::user(lexer).map(Alteration::Owner);
    }
    let verb = lexer.any_of(VERBS).ok_or_else(only_these)?;
    match verb {
        "rename to" => return new_name(lexer).map(Alteration::Rename),
        "set schema" => return new_name(lexer).map(Alteration::SetSchema),
        "set" | "reset" => return options(lexer, verb == "set").map(Alteration::Options),
        "add" if let Some(key) = definition::key(lexer, true)? => {
            return Ok(Alteration::AddKey(key));
        }
        _ if lexer.keywords("constraint") => return Err(only_these()),
        _ => lexer.keywords("column"),
    };
    if verb == "add" {
        let if_not_exists = lexer.keywords("if not exists");
        let (column, is_tag) = added_column(lexer)?;
        return Ok(Alteration::AddColumn { column, if_not_exists, is_tag });
    }
    let (if_exists, name) = (verb == "drop" && lexer.keywords("if exists"), lexer.name()?);
    let edit = match verb {
        "drop" => ColumnEdit::Drop,
        "rename" => ColumnEdit::Rename(lexer.expect_keywords("to").and_then(|()| new_name(lexer))?),
        _ if lexer.any_of(&["type", "set data type"]).is_some() => {
            let ty = column_type(lexer, &name)?;
            let using = lexer.keywords("using").then(|| lexer.list_item()).transpose()?;
            return Ok(Alteration::Retype { name, ty, using: using.map(Into::into) });
        }
        _ if lexer.keywords("set default") => ColumnEdit::Default(definition::default(lexer)?),
        _ if lexer.keywords("drop default") => ColumnEdit::Default(None),
        _ if lexer.keywords("drop not null") => ColumnEdit::AllowNull,
        _ => return Err(only_these()),
    };
    Ok(Alteration::Column { name, edit, if_exists, cascade: verb == "drop" && cascade(lexer) })
}

/// The column, and whether it is to join the primary key.
fn added_column(lexer: &mut Lexer) -> Result<(Declared, bool)> {
    let (mut columns, mut table) = Default::default();
    definition::element(lexer, &mut columns, &mut table)?;
    let column = columns.pop().ok_or_else(only_these)?;
    if table.primary_key.is_empty() {
        return Ok((column, false));
    } else if !column.ty.is(ColumnType::Text) || column.default.iter().any(|it| it != EMPTY_TEXT) {
        return Err(unsupported("adding a tag that is not text, or has another default than '',")
            .with_hint("The rows that exist are not rewritten, and have the empty text in it."));
    }
    Ok((Declared { not_null: false, default: Some(EMPTY_TEXT.into()), ..column }, true))
}

/// Parses what follows `SET` or `RESET`.
fn options(lexer: &mut Lexer, is_set: bool) -> Result<TableChanges> {
    if lexer.peek()? != Token::Symbol(b'(') {
        return Err(only_these());
    }
    let mut changes = TableChanges::default();
    lexer.group(|lexer| {
        if let Some((option, value)) = timescale_option(lexer)? {
            let mut wanted = Hypertable::default();
            wanted.set(&option, &value)?;
            changes.time_window = wanted.time_window.map(Some).or(changes.time_window);
            return wanted.time.map_or(Ok(()), |_| Err(only_these()));
        }
        let option = lexer.name()?;
        let mut value = || lexer.expect_symbol(b'=').and_then(|()| lexer.value());
        let value = is_set.then(&mut value).transpose()?;
        let duration = || value.as_deref().map(|it| literal::duration(it, "s")).transpose();
        match option.as_str() {
            "shards" => changes.shards = Some(value.as_deref().map_or(Ok(1), shards)?),
            "split_by" => {
                let names = |list| list_in(list, |lexer| lexer.name());
                changes.split_by = Some(value.as_deref().map_or(Ok(Vec::new()), names)?);
            }
            "layouts" => changes.layouts = Some(value.as_deref().map_or(Ok(Vec::new()), layouts)?),
            "grains" => changes.grains = Some(value.as_deref().map_or(Ok(Vec::new()), grains)?),
            "time_window" => changes.time_window = Some(duration()?),
            "retention" => changes.retention = Some(duration()?),
            "trash_retention" => changes.trash_retention = Some(duration()?),
            "max_ahead" => changes.max_ahead = Some(duration()?),
            "on_duplicate" => {
                changes.on_duplicate =
                    Some(value.as_deref().map_or(Ok(OnDuplicate::Match), str::parse)?);
            }
            _ => return Err(only_these()),
        }
        Ok(())
    })?;
    Ok(changes)
}

fn only_these() -> Error {
    ErrorKind::Unsupported.error("this form of ALTER is not supported").with_hint(
        "It can rename a table, add a key, add, rename or drop a column, set a type, a default or an owner, and set layouts, \
         grains, shards, split_by, time_window, retention, trash_retention, max_ahead and on_duplicate.",
    )
}
