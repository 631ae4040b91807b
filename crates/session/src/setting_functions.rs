//! `current_setting(name)` and `set_config(name, value, is_local)`.
//!
//! The engine knows few of a connection's variables and can change none. So the session answers
//! these calls itself, in the query's text. It puts each result in the place of the call's
//! arguments, under a function that returns its argument.

use std::borrow::Cow;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_sql::lexer::{Lexer, Token, mentions};
use trefoil_sql::variables::Variables;
use trefoil_sql::{Query, literal};

const GET: &str = "current_setting";
pub(crate) const SET: &str = "set_config";
/// This runs in the node, where many calls must not each copy something long.
const MAX_ARGUMENT_BYTES: usize = 4096;
const MAX_ANSWERED_BYTES: usize = 1 << 20;
/// With any of these words, a `SELECT` may evaluate a column other than exactly once.
const CONDITIONAL: &[&str] =
    &["from", "where", "having", "case", "union", "intersect", "except", "limit", "offset"];

/// A query whose calls have been answered.
pub(super) struct Answered<'a> {
    pub query: Cow<'a, Query>,
    /// What its calls of `set_config` ask for, in order.
    pub assignments: Vec<Assignment>,
    /// The parameters that those calls took, each with its type.
    parameters: Vec<(usize, DataType)>,
}

pub(super) struct Assignment {
    pub name: String,
    pub value: String,
    pub local: bool,
}

impl Answered<'_> {
    /// The types that the client `declared`, and those of the parameters that the calls took.
    pub fn types<'d>(&self, declared: &'d [Option<DataType>]) -> Cow<'d, [Option<DataType>]> {
        let mut types = Cow::Borrowed(declared);
        for (index, ty) in &self.parameters {
            let types = types.to_mut();
            types.resize(types.len().max(index + 1), None);
            types[*index].get_or_insert_with(|| ty.clone());
        }
        types
    }
}

/// Answers the calls of a query. It has no `parameters` yet if it is only being prepared.
pub(super) fn answer<'a>(
    query: &'a Query,
    variables: &Variables,
    parameters: Option<&[ScalarValue]>,
) -> Result<Answered<'a>> {
    if !mentions(&query.text, GET) && !mentions(&query.text, SET) {
        let query = Cow::Borrowed(query);
        return Ok(Answered { query, assignments: Vec::new(), parameters: Vec::new() });
    }
    let (assignments, taken) = Default::default();
    let mut calls = Calls { variables: variables.clone(), parameters, assignments, taken };
    let query = Cow::Owned(Query::new(&calls.answer_all(&query.text)?));
    Ok(Answered { query, assignments: calls.assignments, parameters: calls.taken })
}

/// Reads the name of one of the two functions, if a call of it comes next.
fn function(lexer: &mut Lexer) -> Option<&'static str> {
    let mut ahead = *lexer;
    if ahead.keywords("pg_catalog") && !ahead.symbol(b'.') {
        return None;
    }
    let name = ahead.any_of(&[GET, SET]).filter(|_| ahead.peek() == Ok(Token::Symbol(b'(')))?;
    *lexer = ahead;
    Some(name)
}

struct Calls<'a> {
    /// A copy, so that a later call sees what an earlier one has set.
    variables: Variables,
    parameters: Option<&'a [ScalarValue]>,
    assignments: Vec<Assignment>,
    taken: Vec<(usize, DataType)>,
}

impl Calls<'_> {
    fn answer_all(&mut self, sql: &str) -> Result<String> {
        let (mut lexer, mut text) = (Lexer::new(sql), String::new());
        let (mut sets, mut is_conditional) = (false, !{ lexer }.keywords("select"));
        loop {
            let before = lexer;
            if let Some(name) = function(&mut lexer) {
                let arguments = lexer.group(Lexer::list_item)?;
                let result = if name == GET { self.get(&arguments) } else { self.set(&arguments) };
                if name == GET && result == Err(not_constant()) {
                    // A query of the catalog can still answer it.
                    text += lexer.since(before);
                    continue;
                }
                let result = result?.map(|it| format!("'{}'", it.replace('\'', "''")));
                text += &format!(" trefoil.{name}({})", result.as_deref().unwrap_or("NULL"));
                if text.len() > MAX_ANSWERED_BYTES {
                    return Err(ErrorKind::TooLarge.error("a query asks for too many settings"));
                }
                sets |= name == SET;
                continue;
            }
            is_conditional |= { lexer }.any_of(CONDITIONAL).is_some();
            if lexer.next()? == Token::End {
                break;
            }
            text += lexer.since(before);
        }
        if sets && is_conditional {
            return Err(ErrorKind::Unsupported
                .error("set_config can only be called in a SELECT with no FROM and no condition"));
        }
        Ok(text)
    }

    fn get(&mut self, arguments: &[&str]) -> Result<Option<String>> {
        let value = match &self.constants(arguments, &[DataType::Utf8, DataType::Boolean])?[..] {
            _ if self.parameters.is_none() => None,
            [] | [None, ..] | [_, None] => None,
            [Some(name), Some(may_be_missing)] if literal::boolean(may_be_missing)? => {
                self.variables.get(name).ok().map(|(_, value)| value)
            }
            [Some(name), ..] => Some(self.variables.get(name)?.1),
        };
        Ok(value.map(String::from))
    }

    fn set(&mut self, arguments: &[&str]) -> Result<Option<String>> {
        let types = [DataType::Utf8, DataType::Utf8, DataType::Boolean];
        let [name, value, local] =
            self.constants(arguments, &types)?.try_into().map_err(|_| not_constant())?;
        if self.parameters.is_none() {
            return Ok(None);
        }
        let (Some(name), Some(value)) = (name, value) else {
            return Err(ErrorKind::InvalidParameter.error("set_config takes no null: use RESET"));
        };
        self.variables.set(&name, &value)?;
        let shown = self.variables.get(&name)?.1.to_owned();
        let local = local.map_or(Ok(false), |local| literal::boolean(&local))?;
        self.assignments.push(Assignment { name, value, local });
        Ok(Some(shown))
    }

    /// Each argument as text. One that is null, or is a parameter with no value yet, is `None`.
    fn constants(&mut self, arguments: &[&str], types: &[DataType]) -> Result<Vec<Option<String>>> {
        if arguments.len() > types.len() {
            return Err(not_constant());
        }
        arguments.iter().zip(types).map(|(text, ty)| self.constant(text, ty)).collect()
    }

    fn constant(&mut self, text: &str, ty: &DataType) -> Result<Option<String>> {
        let mut lexer = Lexer::new(text);
        let is = |word: &str, keyword| word.eq_ignore_ascii_case(keyword);
        let value = match lexer.next()? {
            Token::Text(text) => Some(text.into_owned()),
            Token::Word(word) if is(word, "true") || is(word, "false") => Some(word.into()),
            Token::Word(word) if is(word, "null") => None,
            Token::Parameter(index) => {
                self.taken.push((index, ty.clone()));
                let message = format!("there is no parameter ${}", index + 1);
                let given = self.parameters.map(|all| all.get(index).ok_or(message)).transpose();
                let given = given.map_err(|message| ErrorKind::InvalidQuery.error(message))?;
                if given.is_some_and(|value| value.size() > MAX_ARGUMENT_BYTES) {
                    return Err(ErrorKind::TooLarge.error("no setting is that long"));
                }
                given.filter(|value| !value.is_null()).map(ScalarValue::to_string)
            }
            _ => return Err(not_constant()),
        };
        // Drivers cast a parameter to the type that it has anyway.
        if lexer.operator(&[("::", ())]).is_some() {
            lexer.any_of(&["text", "varchar", "boolean", "bool"]);
        }
        lexer.expect_end().map(|()| value).map_err(|_| not_constant())
    }
}

fn not_constant() -> Error {
    ErrorKind::Unsupported
        .error("current_setting and set_config take only constants and parameters")
        .with_hint(
            "Write current_setting(name [, missing_ok]) or set_config(name, value, is_local).",
        )
}
