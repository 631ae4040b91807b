//! PostgreSQL's grammar, where the parser's own idea of it binds operators otherwise.
//!
//! The parser reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`, `-2 ^ 2` as
//! `-(2 ^ 2)`, and `a = b ~ c` as `(a = b) ~ c`. It also takes any expression after `interval`, and
//! recurses there without a bound. And it parses each argument of a call twice, in case it is a name,
//! which doubles the time for each level of nested calls. It takes `NOT EXISTS (...)` for one operand,
//! forgets the side in `trim(leading a, b)`, and takes what follows `LIKE ANY (a)` into its array.

use std::any::TypeId;
use std::cell::Cell;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, UnaryOperator};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

use crate::lexer::is_reserved;

const POSTGRES: PostgreSqlDialect = PostgreSqlDialect {};

type Parsed = Result<Expr, ParserError>;

#[derive(Debug)]
pub(super) struct Grammar {
    /// How many more operands the parser may try. It backtracks, so the text's length does not bound them.
    pub fuel: Cell<usize>,
}

macro_rules! as_in_postgres {
    ($($name:ident($($argument:ident: $ty:ty)?) -> $result:ty;)* $(+ $($question:ident)*)?) => {
        $(fn $name(&self $(, $argument: $ty)?) -> $result { POSTGRES.$name($($argument)?) })*
        $($(fn $question(&self) -> bool { POSTGRES.$question() })*)?
    };
}

impl Dialect for Grammar {
    fn dialect(&self) -> TypeId {
        POSTGRES.dialect()
    }

    as_in_postgres! {
        identifier_quote_style(name: &str) -> Option<char>;
        is_delimited_identifier_start(character: char) -> bool;
        is_identifier_start(character: char) -> bool;
        is_identifier_part(character: char) -> bool;
        is_reserved_for_identifier(keyword: Keyword) -> bool;
        prec_value(precedence: Precedence) -> u8;
        + supports_unicode_string_literal supports_filter_during_aggregation supports_group_by_expr
        allow_extract_custom allow_extract_single_quotes supports_explain_with_utility_options
        supports_bitwise_shift_operators supports_empty_projections supports_nested_comments
        supports_string_escape_constant supports_numeric_literal_underscores
        supports_array_typedef_with_brackets supports_geometric_types supports_notnull_operator
        supports_interval_options supports_select_wildcard_with_alias supports_comma_separated_trim
        supports_xml_expressions supports_listen_notify supports_comment_on supports_load_extension
        supports_create_index_with_clause supports_alter_column_type_using supports_insert_table_alias
    }

    /// The sign in `a>-1` belongs to the number. None of our longer operators ends in one.
    fn is_custom_operator_part(&self, character: char) -> bool {
        !matches!(character, '+' | '-') && POSTGRES.is_custom_operator_part(character)
    }

    fn supports_named_fn_args_with_assignment_operator(&self) -> bool {
        true
    }

    /// What is left of a condition, as in `DELETE FROM t USING u AND`, must not pass for an alias.
    fn is_table_factor_alias(&self, explicit: bool, word: &Keyword, parser: &mut Parser) -> bool {
        let token = &parser.get_current_token().token;
        !matches!(token, Token::Word(it) if it.quote_style.is_none() && is_reserved(&it.value))
            && (explicit || self.is_table_alias(word, parser))
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        use Token::*;
        Some(Ok(match &parser.peek_token_ref().token {
            Tilde
            | TildeAsterisk
            | ExclamationMarkTilde
            | ExclamationMarkTildeAsterisk
            | DoubleTilde
            | DoubleTildeAsterisk
            | ExclamationMarkDoubleTilde
            | ExclamationMarkDoubleTildeAsterisk => self.prec_value(Precedence::PgOther),
            _ if is_next(parser, 0, "operator") => self.prec_value(Precedence::PgOther),
            _ if is_next(parser, 0, "at") && is_next(parser, 1, "local") => {
                self.prec_value(Precedence::AtTz)
            }
            _ if is_next(parser, 0, "isnull") => self.prec_value(Precedence::Is),
            _ => return POSTGRES.get_next_precedence(parser),
        }))
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Parsed> {
        let Some(fuel) = self.fuel.get().checked_sub(1) else {
            return Some(Err(ParserError::RecursionLimitExceeded));
        };
        self.fuel.set(fuel);
        if is_column_with_alias(parser) {
            return Some(parser.parse_identifier().map(Expr::Identifier));
        }
        let (op, precedence) = match parser.peek_token_ref().token {
            Token::Minus => (UnaryOperator::Minus, Precedence::AtTz),
            Token::Plus => (UnaryOperator::Plus, Precedence::AtTz),
            Token::Tilde => (UnaryOperator::BitwiseNot, Precedence::PgOther),
            Token::AtSign => (UnaryOperator::PGAbs, Precedence::PgOther),
            Token::PGSquareRoot => (UnaryOperator::PGSquareRoot, Precedence::PgOther),
            Token::PGCubeRoot => (UnaryOperator::PGCubeRoot, Precedence::PgOther),
            _ if is_next(parser, 0, "not") => (UnaryOperator::Not, Precedence::UnaryNot),
            _ if is_next(parser, 0, "interval") => return Some(interval(parser)),
            // The parser would take it for a name after any error within it, such as nesting too deep.
            _ if is_next(parser, 0, "case") => {
                parser.advance_token();
                return Some(parser.parse_case_expr());
            }
            _ if is_next(parser, 0, "trim") => return Some(trim(parser)),
            _ => return None,
        };
        parser.advance_token();
        let operand = parser.parse_subexpr(self.prec_value(precedence));
        Some(operand.map(|operand| match (op, operand) {
            (UnaryOperator::Not, Expr::Exists { subquery, negated: false }) => {
                Expr::Exists { subquery, negated: true }
            }
            (op, operand) => Expr::UnaryOp { op, expr: operand.into() },
        }))
    }

    /// The parser lends the left operand, so it is copied. Only rare forms pay for that.
    fn parse_infix(&self, parser: &mut Parser, left: &Expr, precedence: u8) -> Option<Parsed> {
        use Keyword::{BETWEEN, DISTINCT, FROM, IS, NOT, SYMMETRIC};
        let ends_in_escape = matches!(
            left,
            Expr::Like { escape_char: Some(_), .. }
                | Expr::ILike { escape_char: Some(_), .. }
                | Expr::SimilarTo { escape_char: Some(_), .. }
        );
        let is_negated = is_next(parser, 0, "not");
        let is_bracket = |ahead| {
            parser.peek_nth_token_ref(usize::from(is_negated) + ahead).token == Token::LParen
        };
        let lists_brackets =
            is_next(parser, is_negated.into(), "in") && is_bracket(1) && is_bracket(2);
        let is_word = |ahead, words: [&str; 2]| {
            words.iter().any(|it| is_next(parser, usize::from(is_negated) + ahead, it))
        };
        let matches_array =
            is_word(0, ["like", "ilike"]) && is_word(1, ["any", "all"]) && is_bracket(2);
        let left = || Box::new(left.clone());
        Some(if ends_in_escape && precedence > self.prec_value(Precedence::Like) {
            // The operator would be applied to the outcome of the match, and not to the escape.
            parser.expected("the end of ESCAPE", parser.peek_token())
        } else if matches_array {
            like_array(parser, left())
        } else if lists_brackets {
            (0..2 + usize::from(is_negated)).for_each(|_| parser.advance_token());
            in_list(parser, left(), is_negated)
        } else if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
            parser.parse_subexpr(precedence).map(|right| Expr::IsDistinctFrom(left(), right.into()))
        } else if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) {
            parser
                .parse_subexpr(precedence)
                .map(|right| Expr::IsNotDistinctFrom(left(), right.into()))
        } else if parser.parse_keywords(&[BETWEEN, SYMMETRIC]) {
            symmetric(parser, *left(), BinaryOperator::Eq)
        } else if parser.parse_keywords(&[NOT, BETWEEN, SYMMETRIC]) {
            symmetric(parser, *left(), BinaryOperator::NotEq)
        } else if is_next(parser, 0, "similar") && !is_next(parser, 1, "to") {
            similar(parser, left(), precedence)
        } else if parser.parse_keywords(&[Keyword::AT, Keyword::LOCAL]) {
            Ok(call("timezone", [left()]))
        } else if parser.parse_keyword(Keyword::COLLATE) {
            // The parser knows it only after a simple operand, and so not after a cast.
            parser
                .parse_object_name(false)
                .map(|collation| Expr::Collate { expr: left(), collation })
        } else if is_next(parser, 0, "isnull") {
            parser.advance_token();
            Ok(Expr::IsNull(left()))
        } else {
            return None;
        })
    }
}

fn is_next(parser: &Parser, ahead: usize, word: &str) -> bool {
    let token = &parser.peek_nth_token_ref(ahead).token;
    matches!(token, Token::Word(it) if it.quote_style.is_none() && it.value.eq_ignore_ascii_case(word))
}

/// `interval '1 day'`, `interval(0) '1.5 s'`, or else a column of that name.
fn interval(parser: &mut Parser) -> Parsed {
    let name = parser.parse_identifier()?;
    let digits = parser.parse_optional_precision()?;
    let is_literal = match &parser.peek_token_ref().token {
        Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) => true,
        Token::DollarQuotedString(_) => true,
        // In a template's text, this is a blank for one.
        Token::Placeholder(name) => name.starts_with("$t"),
        _ => false,
    };
    if !is_literal && digits.is_none() {
        return Ok(Expr::Identifier(name));
    } else if !is_literal {
        return parser.expected("a quoted interval", parser.peek_token());
    }
    let mut literal = parser.parse_interval()?;
    if let Expr::Interval(interval) = &mut literal {
        interval.fractional_seconds_precision = digits.or(interval.fractional_seconds_precision);
    }
    Ok(literal)
}

/// `trim([side] [[characters] FROM] text [, characters])`, or else a column of that name.
fn trim(parser: &mut Parser) -> Parsed {
    let column = parser.parse_identifier()?;
    if !parser.consume_token(&Token::LParen) {
        return Ok(Expr::Identifier(column));
    }
    let name =
        match parser.parse_one_of_keywords(&[Keyword::BOTH, Keyword::LEADING, Keyword::TRAILING]) {
            Some(Keyword::LEADING) => "ltrim",
            Some(Keyword::TRAILING) => "rtrim",
            _ => "btrim",
        };
    let mut arguments = match is_next(parser, 0, "from") {
        true => Vec::new(),
        false => parser.parse_comma_separated(Parser::parse_expr)?,
    };
    if arguments.len() <= 1 && parser.parse_keyword(Keyword::FROM) {
        arguments.splice(..0, parser.parse_comma_separated(Parser::parse_expr)?);
    }
    parser.expect_token(&Token::RParen)?;
    Ok(call(name, arguments.into_iter().map(Box::new)))
}

/// Whether something like `time "t"` comes next, which the parser would take for a literal of that type.
fn is_column_with_alias(parser: &mut Parser) -> bool {
    let is_quoted =
        matches!(&parser.peek_nth_token_ref(1).token, Token::Word(it) if it.quote_style.is_some());
    let ty = |parser: &mut Parser| match parser.parse_data_type()? {
        ast::DataType::Custom(..) => parser.expected("a type", parser.peek_token()),
        _ => {
            parser.prev_token();
            Ok(())
        }
    };
    is_quoted && matches!(parser.maybe_parse(ty), Ok(Some(())))
}

/// `[NOT] LIKE ANY (...)`, or the same with `ILIKE` or `ALL`, which ends at its bracket.
fn like_array(parser: &mut Parser, expr: Box<Expr>) -> Parsed {
    let (negated, ignores_case) = (parser.parse_keyword(Keyword::NOT), is_next(parser, 0, "ilike"));
    parser.advance_token();
    // `ALL (...)` is read as a call.
    let any = parser.parse_keyword(Keyword::ANY);
    let (pattern, escape_char) =
        (parser.parse_subexpr(u8::MAX)?.into(), parser.parse_escape_char()?);
    Ok(match ignores_case {
        true => Expr::ILike { negated, any, expr, pattern, escape_char },
        false => Expr::Like { negated, any, expr, pattern, escape_char },
    })
}

/// What follows `x IN (`. The parser would insist that `(SELECT ...)` is all of it.
fn in_list(parser: &mut Parser, expr: Box<Expr>, negated: bool) -> Parsed {
    let query = |parser: &mut Parser| {
        let query = parser.parse_query()?;
        parser.expect_token(&Token::RParen).map(|_| query)
    };
    if let Some(subquery) = parser.maybe_parse(query)? {
        return Ok(Expr::InSubquery { expr, subquery, negated });
    }
    let list = parser.parse_comma_separated(Parser::parse_expr)?;
    parser.expect_token(&Token::RParen).map(|_| Expr::InList { expr, list, negated })
}

/// What is inside `substring(text SIMILAR pattern ESCAPE character)`.
fn similar(parser: &mut Parser, text: Box<Expr>, precedence: u8) -> Parsed {
    parser.advance_token();
    let pattern = parser.parse_subexpr(precedence)?;
    parser.expect_keyword_is(Keyword::ESCAPE)?;
    Ok(call("substring", [text, pattern.into(), parser.parse_subexpr(precedence)?.into()]))
}

/// The syntax tree has no node for `BETWEEN SYMMETRIC`, so it becomes a call that is compared with true.
fn symmetric(parser: &mut Parser, value: Expr, op: BinaryOperator) -> Parsed {
    let Expr::Between { expr, low, high, .. } = parser.parse_between(value, false)? else {
        return parser.expected("two bounds", parser.peek_token());
    };
    let (left, right) = (call("between symmetric", [expr, low, high]), ast::Value::Boolean(true));
    Ok(Expr::BinaryOp { left: left.into(), op, right: Expr::value(right).into() })
}

fn call(name: &str, arguments: impl IntoIterator<Item = Box<Expr>>) -> Expr {
    let args = arguments.into_iter().map(|it| ast::FunctionArg::Unnamed((*it).into())).collect();
    let list = ast::FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() };
    Expr::Function(ast::Function {
        name: vec![ast::Ident::with_quote('"', name)].into(),
        uses_odbc_syntax: false,
        parameters: ast::FunctionArguments::None,
        args: ast::FunctionArguments::List(list),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}
