//! PostgreSQL's clauses that the parser lacks. Some are respelled before it sees them. For the rest, its
//! syntax error is replaced by one that says what to write.

use std::collections::HashSet;
use std::ops::Range;

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use trefoil_model::{Error, ErrorKind};

/// Runs of tokens, what they are, and what to write instead.
const UNSUPPORTED: &[(&str, &str, &str)] = &[
    ("exclude current", "EXCLUDE in a frame", "Use two frames, before and after the row."),
    ("exclude group", "EXCLUDE in a frame", "Use two frames, before and after the row."),
    ("exclude ties", "EXCLUDE in a frame", "Use two frames, before and after the row."),
    (
        "rows from (",
        "ROWS FROM",
        "Join the functions WITH ORDINALITY, or give unnest several arrays.",
    ),
    ("group by distinct", "GROUP BY DISTINCT", "List each grouping set once."),
    ("sets ( grouping sets", "GROUPING SETS within another", "List the sets in one."),
    (", grouping sets", "GROUPING SETS within another", "List the sets in one."),
    (") search", "SEARCH", "Keep the depth or the path in a column of the CTE."),
    (") cycle", "CYCLE", "Keep the path in an array, and stop where it repeats."),
    ("for no key", "locking rows", "Leave out FOR UPDATE: a query reads one snapshot."),
    ("for key share", "locking rows", "Leave out FOR KEY SHARE: a query reads one snapshot."),
    ("uescape '", "UESCAPE", "Write the escapes with a backslash."),
    ("variadic", "VARIADIC", "List the arguments."),
    ("fetch first (", "an expression in FETCH", "Use LIMIT."),
    ("fetch first|next +", "a sign in FETCH", "Leave it out."),
    ("only|ties offset", "OFFSET after FETCH", "Put OFFSET first."),
    ("escape ' concat|::", "an expression after ESCAPE", "Write the character in quotes."),
    ("like|ilike all ( select", "LIKE ALL with a subquery", "Use ALL (ARRAY(SELECT ...))."),
    ("collation for (", "COLLATION FOR", "Text always compares by its bytes."),
    ("treat (", "TREAT", "Use CAST."),
    ("is|not json", "IS JSON", "Check the text in the client."),
    ("national|nchar character|char|varying", "a national character type", "Use text."),
    (") . *", "expanding a value with .*", "Name the columns."),
];

/// Plain names to PostgreSQL, which the parser would take for the start of another database's clause.
const NAMES: &[Keyword] = {
    use Keyword::*;
    &[
        ANTI,
        CLUSTER,
        CONNECT,
        DISTRIBUTE,
        DIV,
        EXCLUDE,
        GLOBAL,
        MATCH,
        MATCH_CONDITION,
        MATCH_RECOGNIZE,
        MEMBER,
        MINUS,
        OPEN,
        OUTPUT,
        PIVOT,
        PREWHERE,
        REGEXP,
        RLIKE,
        SAMPLE,
        SEMI,
        SETTINGS,
        SORT,
        START,
        TOP,
        UNPIVOT,
        VIEW,
        XOR,
    ]
};

/// A query's tokens, without white space.
struct Words<'a> {
    /// Each with its place among all.
    tokens: Vec<(usize, &'a Token)>,
    /// For each opening bracket, the place after the one that closes it, or else the end.
    after_brackets: Vec<usize>,
}

impl<'a> Words<'a> {
    fn of(tokens: &'a [TokenWithSpan]) -> Self {
        let tokens = tokens.iter().map(|it| &it.token).enumerate();
        let tokens = Vec::from_iter(tokens.filter(|(_, it)| !matches!(it, Token::Whitespace(_))));
        let (mut after_brackets, mut open) = (vec![tokens.len(); tokens.len()], Vec::new());
        for (at, (_, token)) in tokens.iter().enumerate() {
            match token {
                Token::LParen => open.push(at),
                Token::RParen => open.pop().into_iter().for_each(|it| after_brackets[it] = at + 1),
                _ => {}
            }
        }
        Self { tokens, after_brackets }
    }

    /// Whether the tokens from `at` on are those of a pattern, in which `|` divides alternatives.
    fn are(&self, at: usize, pattern: &str) -> bool {
        // Splitting bytes is several times quicker than splitting a short `str`, and each token meets some thirty patterns.
        pattern.as_bytes().split(|&it| it == b' ').enumerate().all(|(step, choices)| {
            let Some((_, token)) = self.tokens.get(at.wrapping_add(step)) else { return false };
            let text = match token {
                Token::Word(word) if word.quote_style.is_none() => word.value.as_str(),
                Token::LParen => "(",
                Token::RParen => ")",
                Token::LBracket => "[",
                Token::Comma => ",",
                Token::Period => ".",
                Token::Mul => "*",
                Token::Plus => "+",
                Token::Lt => "<",
                Token::Gt => ">",
                Token::Eq | Token::Neq | Token::LtEq | Token::GtEq => "=",
                Token::DoubleColon => "::",
                Token::StringConcat => "concat",
                Token::SingleQuotedString(_) => "'",
                _ => return false,
            };
            choices
                .split(|&it| it == b'|')
                .any(|choice| choice.eq_ignore_ascii_case(text.as_bytes()))
        })
    }

    fn ends_clause(&self, at: usize) -> bool {
        let clauses = ")|having|window|qualify|order|limit|offset|fetch|union|intersect|except";
        self.are(at, clauses)
            || self.tokens.get(at).is_none_or(|(_, token)| **token == Token::SemiColon)
    }

    /// The place of the next of some tokens within the same brackets, or else of the clause's end.
    fn next_of(&self, mut at: usize, choices: &str) -> usize {
        while !self.ends_clause(at) && !self.are(at, choices) {
            at = if self.are(at, "(") { self.after_brackets[at] } else { at + 1 };
        }
        at
    }

    /// The runs of tokens, beginning at or after a place, that the parser reads only within brackets.
    fn to_enclose(&self, at: usize) -> Vec<Range<usize>> {
        // It takes a quoted offset for an interval, whatever it is cast to.
        let ends_offset = |at| self.are(at, "preceding|following");
        if self.are(at, "' ::")
            && !self.are(at + 2, "interval")
            && (ends_offset(at + 3) || self.are(at + 3, "precision") && ends_offset(at + 4))
        {
            return std::iter::once(at..at + 1).collect();
        }
        // It takes a key that begins with a bracket for a list of keys.
        let (mut keys, mut end) = (Vec::new(), at + 1);
        let is_list =
            self.are(at, "rollup|cube (") || self.are(at.wrapping_sub(1), "grouping sets (");
        while is_list && self.are(end, "(|,") {
            let start = end + 1;
            end = start;
            while end < self.tokens.len() && !self.are(end, ",|)") {
                end = if self.are(end, "(") { self.after_brackets[end] } else { end + 1 };
            }
            keys.extend(
                (self.are(start, "(") && self.after_brackets[start] < end).then_some(start..end),
            );
        }
        keys
    }

    /// How many tokens at a place to replace, and the words to put there.
    fn respelling(&self, at: usize) -> Option<(usize, &'static str)> {
        let before = at.wrapping_sub(1);
        // The parser knows that brackets hold a query only if it starts with SELECT or WITH.
        let starts_query = || {
            self.are(at, "values (")
                || self.are(at, "(")
                    && self.are(self.after_brackets[at], "union|intersect|except|limit|offset")
        };
        let starts_body = || at == 0 || self.are(before, "(|)|union|intersect|except|all|distinct");
        let is_last =
            || self.tokens.get(at + 1).is_none_or(|(_, token)| **token == Token::SemiColon);
        Some(match () {
            () if self.are(at, "select") && !self.are(before, ".|as") && is_last() => {
                (1, "select from ( select null )")
            }
            () if self.are(before, "(") && starts_query() => (0, "with \0 as ( select null )"),
            () if self.are(at, "table") && starts_body() => (1, "select * from"),
            () if self.are(before, "from|join|table|, only") => (1, ""),
            () if self.are(at, "using <") => (2, "asc"),
            () if self.are(at, "using >") => (2, "desc"),
            () if self.are(before, "select )|where|union|intersect|except") => {
                (0, "from ( select null )")
            }
            () if self.are(before, "by all") && !self.ends_clause(at + 1) => (1, ""),
            () if self.are(at, "' :: interval preceding|following")
                && !self.are(before, "interval") =>
            {
                (0, "interval")
            }
            () if self.are(at, "and|or|like|ilike from") && !self.are(before, ".|as|select|,") => {
                (0, "as")
            }
            // It would take the end of the type `text ARRAY` for an alias.
            () if self.are(at, "array")
                && !self.are(before, ".|as")
                && !self.are(at + 1, "(|[") =>
            {
                (1, "[ ]")
            }
            // Its `ASOF` is another database's. It keeps `GLOBAL` as a mark on any join.
            () if (self.are(at, "asof join") || self.are(at, "asof left|inner join|outer"))
                && !self.are(before, "from|join|as|natural|on|and|or|,|.|(|<|>|=") =>
            {
                (1, "global")
            }
            // It is refused as a function that we lack, and its form is not taken for a column.
            () if self.are(at, "normalize (")
                && self
                    .are(self.after_brackets[at + 1].wrapping_sub(3), ", nfc|nfd|nfkc|nfkd )") =>
            {
                (self.after_brackets[at + 1] - at, "normalize ( null )")
            }
            () if self.are(at, "exclude no others") => (3, ""),
            () if self.are(at, "for read only") => (3, ""),
            () if self.are(before, "between asymmetric") => (1, ""),
            () if self.are(before, "like|ilike some (") => (1, "any"),
            () => return None,
        })
    }
}

fn with_brackets(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let words = Words::of(&tokens);
    let runs = (0..words.tokens.len()).flat_map(|at| words.to_enclose(at));
    let (firsts, lasts): (HashSet<_>, HashSet<_>) =
        runs.map(|run| (words.tokens[run.start].0, words.tokens[run.end - 1].0)).unzip();
    if firsts.is_empty() {
        return tokens;
    }
    let enclosed = |(place, token): (usize, TokenWithSpan)| {
        let open = firsts.contains(&place).then(|| TokenWithSpan::new(Token::LParen, token.span));
        let close = lasts.contains(&place).then(|| TokenWithSpan::new(Token::RParen, token.span));
        [open, Some(token), close].into_iter().flatten()
    };
    tokens.into_iter().enumerate().flat_map(enclosed).collect()
}

/// The same query, in tokens that the parser can read.
pub(super) fn respell(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    // Any other statement needs its keywords, to be refused as what it is.
    let words = Words::of(&tokens);
    let is_query = words.are(0, "select|with|values|table|(|explain");
    let is_name = |&at: &usize| {
        words.are(at, "cube|rollup|exists|unnest") && !words.are(at + 1, "(")
            || words.are(at, "partition") && !words.are(at + 1, "by|(")
            || words.are(at.wrapping_sub(1), "with recursive as|(")
    };
    let names: HashSet<_> =
        (0..words.tokens.len()).filter(is_name).map(|at| words.tokens[at].0).collect();
    for (place, token) in tokens.iter_mut().enumerate().filter(|_| is_query) {
        if let Token::Word(word) = &mut token.token
            && (NAMES.contains(&word.keyword) || names.contains(&place))
        {
            word.keyword = Keyword::NoKeyword;
        }
    }
    let tokens = with_brackets(tokens);
    let words = Words::of(&tokens);
    let (mut respelled, mut copied) = (Vec::new(), 0);
    for at in 0..words.tokens.len() {
        let place = words.tokens[at].0;
        let Some((count, text)) = words.respelling(at).filter(|_| place >= copied) else {
            continue;
        };
        respelled.extend_from_slice(&tokens[copied..place]);
        respelled.extend(text.split_whitespace().map(|word| {
            let token = match word {
                "(" => Token::LParen,
                ")" => Token::RParen,
                "[" => Token::LBracket,
                "]" => Token::RBracket,
                "*" => Token::Mul,
                word => Token::make_word(word, None),
            };
            TokenWithSpan::new(token, tokens[place].span)
        }));
        copied = if count == 0 { place } else { words.tokens[at + count - 1].0 + 1 };
    }
    if respelled.is_empty() {
        return tokens;
    }
    respelled.extend_from_slice(&tokens[copied..]);
    respelled
}

/// Fails at a `WITH` after `unnest(...)` or its alias. The parser would look for `OFFSET`, and then drop it.
pub(super) fn check_no_stray_with(tokens: &[TokenWithSpan]) -> Result<(), ParserError> {
    let words = Words::of(tokens);
    for at in (0..words.tokens.len()).filter(|&at| words.are(at, "unnest (")) {
        let mut end = words.after_brackets[at + 1];
        end += 2 * usize::from(words.are(end, "with ordinality"));
        let has_as = words.are(end, "as");
        end += usize::from(has_as);
        if matches!(words.tokens.get(end), Some((_, Token::Word(_))))
            && (has_as || !words.are(end, "with"))
        {
            end = if words.are(end + 1, "(") { words.after_brackets[end + 1] } else { end + 1 };
        }
        // That of `CAST(unnest(a) AS timestamp WITH TIME ZONE)` is no stray.
        if words.are(end, "with") && !words.are(end + 1, "time|offset") {
            return Err(ParserError::ParserError("WITH cannot follow unnest here".into()));
        }
    }
    Ok(())
}

/// The error for a query that could not be parsed, if it has a clause that the parser is known to lack.
pub(super) fn refusal(tokens: &[TokenWithSpan]) -> Option<Error> {
    let words = Words::of(tokens);
    let (what, instead) = (0..words.tokens.len()).find_map(|at| {
        if words.are(at, "using (") && words.are(words.after_brackets[at + 1], "as") {
            return Some(("an alias for USING", "Name the columns without a table."));
        }
        if words.are(at, "using") && !words.are(at + 1, "(|<|>") {
            return Some(("ORDER BY ... USING this operator", "Write ASC or DESC."));
        }
        if words.are(at, "operator (")
            && (words
                .are(at.wrapping_sub(1), "select|where|and|or|not|when|then|else|by|(|,|<|>|=|+|*")
                || words.are(words.after_brackets[at + 1], "any|some|all"))
        {
            return Some(("OPERATOR(...) in this place", "Write the bare operator."));
        }
        if words.are(at, "select all") && words.ends_clause(at + 2) {
            return Some(("SELECT ALL without columns", "Leave out ALL."));
        }
        if words.are(at, "from") && words.are(at + 2, "*") && !words.are(at + 1, "(") {
            return Some(("a * after a table's name", "Leave it out: tables do not inherit."));
        }
        let ends_join =
            words.are(at, "on|using") || words.are(at.wrapping_sub(1), "cross|natural join");
        if ends_join && words.are(words.next_of(at + 1, "join|on|using"), "on|using") {
            return Some((
                "a JOIN whose ON does not follow it at once",
                "Put the inner join in brackets.",
            ));
        }
        if words.are(at, "between")
            && words.are(words.next_of(at + 1, "and|between|case|<|>|="), "<|>|=")
        {
            return Some(("a comparison as a bound of BETWEEN", "Put it in brackets."));
        }
        if words.are(at, "substring (")
            && let first = words.next_of(at + 2, "for|from")
            && words.are(first, "for")
            && words.are(words.next_of(first, "from"), "from")
        {
            return Some(("FOR before FROM in substring", "Put FROM first."));
        }
        if words.are(at, "( ( select") && words.are(words.after_brackets[at + 1], "order|fetch") {
            return Some(("ORDER BY after the brackets of this subquery", "Put it within them."));
        }
        if words.are(at, "from|join cast (")
            && !words.are(at.wrapping_sub(1), "distinct")
            && !words.are(at.wrapping_sub(3), "extract|substring|trim")
        {
            return Some(("CAST as a table", "Write (SELECT CAST(...))."));
        }
        let follows_type = words.are(at.wrapping_sub(2), "::|as")
            || words.are(at.wrapping_sub(1), "precision|varying|zone");
        if follows_type && words.are(at, "array [") {
            return Some(("ARRAY with a size after a type", "Write [] after it."));
        }
        UNSUPPORTED.iter().find(|(pattern, ..)| words.are(at, pattern)).map(|it| (it.1, it.2))
    })?;
    Some(ErrorKind::Unsupported.error(format!("{what} is not supported")).with_hint(instead))
}

/// The same tokens with `AS` before each keyword that may be meant as an alias, if there is any.
pub(super) fn with_as(tokens: &[TokenWithSpan]) -> Option<Vec<TokenWithSpan>> {
    const OF_COLUMNS: &str = "analyze|and|between|collate|end|explain|ignore|ilike|in|is|lateral|like|\
        operator|or|respect|similar|values";
    let (words, mut cases, mut places) = (Words::of(tokens), 0usize, HashSet::new());
    for at in (1..words.tokens.len()).filter(|at| !words.are(at - 1, "as|.")) {
        if words.are(at, "case") {
            cases += 1;
        } else if words.are(at, "end") && cases > 0 {
            cases -= 1;
        } else if words.are(at, OF_COLUMNS)
            && (words.are(at + 1, ",|from") || words.ends_clause(at + 1))
            || words.are(at, "asof|explain|format|qualify|set") && !words.are(at + 1, "(|.")
        {
            places.insert(words.tokens[at].0);
        }
    }
    let with_as = |(place, token): (usize, &TokenWithSpan)| {
        let word = || TokenWithSpan::new(Token::make_keyword("as"), token.span);
        places.contains(&place).then(word).into_iter().chain([token.clone()])
    };
    (!places.is_empty()).then(|| tokens.iter().enumerate().flat_map(with_as).collect())
}
