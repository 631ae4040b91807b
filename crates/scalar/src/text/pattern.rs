//! `LIKE`, `SIMILAR TO` and regular expressions.
//!
//! PostgreSQL's regular expressions are translated into those of `regex_automata`, which match in
//! linear time. So back references and look-around are refused. One difference needs care: of the
//! matches that start first, PostgreSQL takes the longest, or the shortest if the first quantifier
//! is not greedy, while the library takes the one whose alternatives were written first.

use std::collections::{BTreeSet, HashMap};
use std::iter::Peekable;
use std::ops::Range;
use std::str::Chars;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use regex_automata::meta::Regex;
use regex_automata::{Anchored, Input, MatchKind};
use trefoil_model::{Error, ErrorKind, Result};

use super::{Letters, excerpt, lower, upper};

const MAX_PATTERN_BYTES: usize = 1 << 16;
const MAX_COMPILED_BYTES: usize = 1 << 20;
const MAX_KEPT: usize = 16;

/// The escape character, which may be none.
fn escape_of(text: &str) -> Result<Option<char>> {
    let mut characters = text.chars();
    let (first, invalid) =
        (characters.next(), ErrorKind::InvalidEscape.error("invalid escape string"));
    if characters.next().is_none() {
        Ok(first)
    } else {
        Err(invalid.with_hint("Give one character, or none."))
    }
}

/// The same `LIKE` pattern with backslashes, and only before `%`, `_` and a backslash.
pub(crate) fn like_pattern(pattern: &str, escape: &str) -> Result<String> {
    let (escape, mut rest, mut out) = (escape_of(escape)?, pattern.chars(), String::new());
    // PostgreSQL fails only for the texts whose match gets that far, and gives false for the rest.
    let dangling = || {
        let error = ErrorKind::Unsupported.error("LIKE pattern must not end with escape character");
        error.with_hint("Write the escape character twice to match it.")
    };
    while let Some(next) = rest.next() {
        let is_escaped = Some(next) == escape;
        let next = if is_escaped { rest.next().ok_or_else(dangling)? } else { next };
        out.extend((next == '\\' || (is_escaped && matches!(next, '%' | '_'))).then_some('\\'));
        out.push(next);
    }
    Ok(out)
}

/// Whether a text matches a `LIKE` pattern, once `fold` has been applied to the characters of both.
pub(crate) fn is_like(
    text: &str,
    pattern: &str,
    fold: impl Fn(char) -> char + Copy,
) -> Result<bool> {
    if pattern.ends_with('\\') {
        like_pattern(pattern, "\\")?;
    }
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    // Where both were after the latest `%`. After a mismatch, that takes one more character.
    let mut resume = None;
    loop {
        let fits = match pattern.next() {
            Some('%') => {
                resume = Some((text.clone(), pattern.clone()));
                true
            }
            Some('_') => text.next().is_some(),
            Some('\\') => text.next().map(fold) == pattern.next().map(fold),
            Some(plain) => text.next().map(fold) == Some(fold(plain)),
            None if text.as_str().is_empty() => return Ok(true),
            None => false,
        };
        if !fits {
            let Some((later, rest)) = &mut resume else { return Ok(false) };
            if later.next().is_none() {
                return Ok(false);
            }
            (text, pattern) = (later.clone(), rest.clone());
        }
    }
}

/// The regular expression for a `SIMILAR TO` pattern. What lies between two escaped double quotes
/// is its first group.
pub(crate) fn similar_to_regex(pattern: &str, escape: &str) -> Result<String> {
    let (escape, mut rest, mut out) = (escape_of(escape)?, pattern.chars(), String::from("^(?:"));
    let (mut brackets, mut quotes) = (0, ["){1,1}?(", "){1,1}(?:"].into_iter());
    let has_quotes = escape.is_some_and(|escape| pattern.contains(&format!("{escape}\"")));
    while let Some(next) = rest.next() {
        // The part before the first quote matches as little as it can.
        let is_quantifier = brackets == 0 && Some(next) != escape && "%*+?}".contains(next);
        let is_lazy = is_quantifier && has_quotes && quotes.len() == 2;
        match next {
            _ if Some(next) == escape => match rest.next() {
                Some('"') if brackets == 0 => {
                    let message =
                        "SQL regular expression has over two escape-double-quote separators";
                    out += quotes.next().ok_or_else(|| ErrorKind::InvalidEscape.error(message))?;
                }
                escaped => out.extend(escaped.into_iter().flat_map(|it| ['\\', it])),
            },
            '[' | ']' => {
                brackets = if next == '[' { brackets + 1 } else { (brackets - 1).max(0) };
                out.push(next);
            }
            '\\' => out += "\\\\",
            _ if brackets > 0 => out.push(next),
            '%' => out += ".*",
            '_' => out += ".",
            '(' => out += "(?:",
            '.' | '^' | '$' => out.extend(['\\', next]),
            _ => out.push(next),
        }
        out.extend(is_lazy.then_some('?'));
    }
    Ok(out + ")$")
}

fn invalid(why: &str) -> Error {
    ErrorKind::InvalidRegex.error(format!("invalid regular expression: {why}"))
}

fn unsupported(what: &str) -> Error {
    let error = ErrorKind::Unsupported.error(format!("regular expressions cannot have {what}"));
    error.with_hint("Combine several matches with AND and NOT, or compare the captured groups.")
}

/// The capitals and small letters of a range's characters that lie outside it.
fn cases_beyond(first: char, last: char, letters: Letters) -> impl Iterator<Item = char> {
    /// No later character has another case.
    const LAST_CASED: char = '\u{1e943}';
    static CASED: LazyLock<Vec<char>> =
        LazyLock::new(|| ('A'..=LAST_CASED).filter(|&it| lower(it) != upper(it)).collect());
    let cased = CASED[CASED.partition_point(|&it| it < first)..].iter();
    let cased = cased.take_while(move |&&it| it <= last && letters.include(it));
    let cases = cased.flat_map(|&it| [lower(it), upper(it)]);
    cases.filter(move |it| !(first..=last).contains(it))
}

/// Translates one regular expression.
struct Translation<'a> {
    rest: Peekable<Chars<'a>>,
    out: String,
    /// Whether newlines end what `.` and `[^x]` match.
    stops_at_newline: bool,
    is_expanded: bool,
    /// The library's own way of ignoring case takes `µ` for `μ`, and `İ` for no `i`.
    ignores_case: bool,
    letters: Letters,
    /// Whether the first quantifier or alternation prefers a longer match.
    is_greedy: Option<bool>,
}

impl Translation<'_> {
    fn exactly(&mut self, character: char) {
        self.out += &format!("\\x{{{:x}}}", u32::from(character));
    }

    /// A character that is no end of a range.
    fn literal(&mut self, character: char) {
        if !self.ignores_case {
            return self.exactly(character);
        }
        self.out.push('[');
        [self.letters.lower(character), self.letters.upper(character)]
            .into_iter()
            .for_each(|it| self.exactly(it));
        self.out.push(']');
    }

    fn digits(&mut self, radix: u32, most: usize) -> Option<u32> {
        let digits = std::iter::from_fn(|| self.rest.next_if(|it| it.is_digit(radix)));
        u32::from_str_radix(&digits.take(most).collect::<String>(), radix).ok()
    }

    /// The character that an escape stands for. One that stands for anything else is written out.
    fn escape(&mut self) -> Result<Option<char>> {
        let bad = || invalid("invalid escape \\ sequence");
        let code = match self.rest.next().ok_or_else(bad)? {
            other if !other.is_ascii_alphanumeric() => Some(other.into()),
            '1'..='9' => return Err(unsupported("back references")),
            '0' => Some(self.digits(8, 2).unwrap_or(0)),
            'x' => self.digits(16, 8),
            'u' => self.digits(16, 4),
            'U' => self.digits(16, 8),
            'b' => Some(8),
            'B' => Some('\\'.into()),
            'e' => Some(27),
            letter => {
                let is_ascii = self.letters == Letters::Ascii;
                self.out += match letter {
                    's' if is_ascii => "[[:space:]]",
                    'S' if is_ascii => "[^[:space:]]",
                    'w' if is_ascii => "[[:word:]]",
                    'W' if is_ascii => "[^[:word:]]",
                    'm' if is_ascii => "(?-u:\\b{start})",
                    'M' if is_ascii => "(?-u:\\b{end})",
                    'y' if is_ascii => "(?-u:\\b)",
                    'Y' if is_ascii => "(?-u:\\B)",
                    'd' => "[0-9]",
                    'D' => "[^0-9]",
                    'm' => "\\b{start}",
                    'M' => "\\b{end}",
                    'y' => "\\b",
                    'Y' => "\\B",
                    'Z' => "\\z",
                    _ if "AsSwWafnrtv".contains(letter) => "\\",
                    _ => return Err(bad()),
                };
                self.out.extend(self.out.ends_with('\\').then_some(letter));
                return Ok(None);
            }
        };
        code.and_then(char::from_u32).ok_or_else(bad).map(Some)
    }

    fn bracket(&mut self) -> Result<()> {
        let is_negated = self.rest.next_if_eq(&'^').is_some();
        self.out += if is_negated { "[^" } else { "[" };
        let (mut previous, mut other_cases) = (None, BTreeSet::new());
        for place in 0.. {
            let mut member = None;
            match self.rest.next().ok_or_else(|| invalid("brackets [] not balanced"))? {
                ']' if place > 0 => break,
                '\\' => member = self.escape()?,
                '-' if place > 0 && self.rest.peek() != Some(&']') => self.out.push('-'),
                '[' if self.rest.next_if_eq(&':').is_some() => {
                    let name: String = self.rest.by_ref().take_while(|&it| it != ']').collect();
                    let is_ascii = self.letters == Letters::Ascii;
                    self.out += &match name.as_str() {
                        "upper:" | "lower:" if is_ascii && self.ignores_case => "[:alpha:]".into(),
                        "alpha:" | "alnum:" | "upper:" | "lower:" | "word:" | "space:"
                        | "print:" | "graph:"
                            if is_ascii =>
                        {
                            format!("[:{name}]")
                        }
                        "alpha:" => "\\p{Alphabetic}".into(),
                        "alnum:" => "\\p{Alphabetic}0-9".into(),
                        "upper:" | "lower:" if self.ignores_case => "\\p{Alphabetic}".into(),
                        "upper:" => "\\p{Uppercase}".into(),
                        "lower:" => "\\p{Lowercase}".into(),
                        "word:" => "\\w".into(),
                        "space:" => "\\s".into(),
                        "digit:" | "xdigit:" | "punct:" | "blank:" | "cntrl:" | "ascii:" => {
                            format!("[:{name}]")
                        }
                        "print:" => "\\P{Cc}".into(),
                        "graph:" => "[^\\s\\p{Cc}]".into(),
                        "<:" | ">:" => {
                            return Err(unsupported("[[:<:]] or [[:>:]], which are \\m and \\M"));
                        }
                        _ => return Err(invalid("invalid character class")),
                    };
                }
                '[' if matches!(self.rest.peek(), Some('.' | '=')) => {
                    return Err(unsupported("collating elements"));
                }
                other => member = Some(other),
            }
            let Some(last) = member else { continue };
            let first = previous.replace(last).filter(|_| self.out.ends_with('-')).unwrap_or(last);
            if !self.ignores_case {
                self.exactly(last);
            } else if !self.out.ends_with('-') && self.rest.peek() != Some(&'-') {
                self.literal(last);
            } else {
                self.exactly(last);
                other_cases.extend(cases_beyond(first, last, self.letters));
            }
        }
        other_cases.into_iter().for_each(|it| self.exactly(it));
        if self.out.len() > MAX_COMPILED_BYTES {
            return Err(unsupported("so many states"));
        }
        self.out += if is_negated && self.stops_at_newline { "\\n]" } else { "]" };
        Ok(())
    }

    fn quantifier(&mut self, first: char) -> Result<()> {
        self.out.push(first);
        let mut is_exact = false;
        if first == '{' {
            let bounds: String = self.rest.by_ref().take_while(|&it| it != '}').collect();
            if bounds.split(',').any(|it| !it.is_empty() && it.parse::<u8>().is_err()) {
                return Err(invalid("invalid repetition count(s)"));
            }
            is_exact = !bounds.contains(',');
            self.out += &(bounds + "}");
        }
        let is_lazy = self.rest.next_if_eq(&'?').is_some();
        self.out.extend(is_lazy.then_some('?'));
        self.is_greedy = self.is_greedy.or((!is_exact).then_some(!is_lazy));
        Ok(())
    }

    fn run(&mut self) -> Result<()> {
        let (mut depth, mut has_operand, mut has_branches) = (0, false, false);
        while let Some(next) = self.rest.next() {
            let is_bound = next == '{' && self.rest.peek().is_some_and(char::is_ascii_digit);
            let is_quantifier = is_bound || matches!(next, '*' | '+' | '?');
            match next {
                _ if self.is_expanded && next.is_whitespace() && self.letters.include(next) => {
                    continue;
                }
                '#' if self.is_expanded => drop(self.rest.find(|&it| it == '\n')),
                _ if is_quantifier && !has_operand => {
                    return Err(invalid("quantifier operand invalid"));
                }
                _ if is_quantifier => self.quantifier(next)?,
                '\\' => self.escape()?.into_iter().for_each(|it| self.literal(it)),
                '[' => self.bracket()?,
                '(' if self.rest.next_if_eq(&'?').is_some() => match self.rest.next() {
                    Some(':') => self.out += "(?:",
                    Some('#') => {
                        return Err(unsupported("comments").with_hint("Leave (?#...) out."));
                    }
                    Some('=' | '!' | '<') => return Err(unsupported("look-ahead or look-behind")),
                    _ => return Err(invalid("quantifier operand invalid")),
                },
                '(' | ')' | '|' | '.' | '^' | '$' => self.out.push(next),
                other => self.literal(other),
            }
            depth += i32::from(next == '(') - i32::from(next == ')');
            has_branches |= next == '|' && depth == 0;
            self.is_greedy = self.is_greedy.or((next == '|').then_some(true));
            has_operand = !is_quantifier && !matches!(next, '(' | '|' | '^' | '$');
        }
        self.is_greedy = if has_branches { Some(true) } else { self.is_greedy };
        Ok(())
    }
}

/// A compiled regular expression.
pub(crate) struct Pattern {
    first: Regex,
    /// The same, but finding the longest match.
    longest: Regex,
    /// The same, but matching only up to the end of the text.
    to_end: Regex,
    is_greedy: bool,
}

impl Pattern {
    fn new(source: &str, flags: &str, letters: Letters) -> Result<Self> {
        if source.len() > MAX_PATTERN_BYTES {
            return Err(invalid("regular expression is too complex"));
        }
        let embedded = source.strip_prefix("(?").and_then(|rest| rest.split_once(')'));
        let embedded =
            embedded.filter(|(flags, _)| flags.bytes().all(|it| it.is_ascii_alphabetic()));
        let (more, source) =
            embedded.or(source.strip_prefix("***=").map(|it| ("q", it))).unwrap_or(("", source));
        let (mut ignores_case, mut by_lines, mut is_literal) = (false, (false, false), false);
        let mut is_expanded = false;
        for flag in flags.chars().chain(more.chars()) {
            match flag {
                'i' | 'c' => ignores_case = flag == 'i',
                'n' | 'm' | 's' | 'p' | 'w' => {
                    by_lines = ("nmp".contains(flag), "nmw".contains(flag))
                }
                'x' | 't' => is_expanded = flag == 'x',
                'q' => is_literal = true,
                'g' => {}
                'b' | 'e' => return Err(unsupported("the flags b and e")),
                _ => {
                    let message = format!("invalid regular expression option: \"{flag}\"");
                    return Err(ErrorKind::InvalidParameter.error(message));
                }
            }
        }
        let (rest, out) = (source.chars().peekable(), String::new());
        let mut translation = Translation {
            rest,
            out,
            stops_at_newline: by_lines.0,
            is_expanded,
            ignores_case,
            letters,
            is_greedy: None,
        };
        match is_literal {
            true => source.chars().for_each(|it| translation.literal(it)),
            false => translation.run()?,
        }
        let modes = [(!by_lines.0, "s"), (by_lines.1, "m"), (true, "u")];
        let modes: String = modes.into_iter().filter(|mode| mode.0).map(|mode| mode.1).collect();
        let compile = |kind, end: &str| {
            let config = Regex::config().match_kind(kind).nfa_size_limit(Some(MAX_COMPILED_BYTES));
            let built = Regex::builder()
                .configure(config)
                .build(&format!("(?{modes}:{}){end}", translation.out));
            built.map_err(|error| match error.size_limit() {
                Some(_) => unsupported("so many states"),
                None => invalid(&format!("\"{}\" is malformed", excerpt(source))),
            })
        };
        Ok(Self {
            first: compile(MatchKind::LeftmostFirst, "")?,
            longest: compile(MatchKind::All, "")?,
            to_end: compile(MatchKind::LeftmostFirst, "\\z")?,
            is_greedy: translation.is_greedy.unwrap_or(true),
        })
    }

    pub fn is_match(&self, text: &str) -> bool {
        self.first.is_match(text)
    }

    /// The first match from a place on, and then each of its groups.
    fn find(&self, text: &str, from: usize) -> Option<Groups> {
        let mut groups = self.first.create_captures();
        self.first.search_captures(&Input::new(text).range(from..), &mut groups);
        let found = groups.get_match()?;
        let anchored = |text| Input::new(text).range(found.start()..).anchored(Anchored::Yes);
        let end = self.longest.search_half(&anchored(text).earliest(!self.is_greedy));
        if let Some(end) = end.map(|end| end.offset()).filter(|&end| end != found.end()) {
            let mut better = self.to_end.create_captures();
            self.to_end.search_captures(&anchored(&text[..end]), &mut better);
            groups = if better.is_match() { better } else { groups };
        }
        Some(groups.iter().map(|group| group.map(|span| span.range())).collect())
    }

    /// The matches that do not overlap, from a place on.
    pub fn matches(
        &self,
        text: &str,
        mut from: usize,
    ) -> impl Iterator<Item = (Range<usize>, Groups)> {
        std::iter::from_fn(move || {
            let groups = (from <= text.len()).then(|| self.find(text, from))??;
            let whole = groups[0].clone()?;
            let next = text[whole.end..].chars().next().map_or(1, char::len_utf8);
            from = whole.end + if whole.is_empty() { next } else { 0 };
            Some((whole, groups))
        })
    }
}

/// Where a match and each of its groups lie.
pub(crate) type Groups = Vec<Option<Range<usize>>>;

type Key = (String, String, Letters);

/// The pattern that a batch of rows used last. The few that the process used last are kept too,
/// since compiling one costs more than matching a batch.
#[derive(Default)]
pub(crate) struct Patterns(Option<(Key, Arc<Pattern>)>);

impl Patterns {
    pub fn get(&mut self, source: &str, flags: &str, letters: Letters) -> Result<Arc<Pattern>> {
        static KEPT: LazyLock<Mutex<HashMap<Key, Arc<Pattern>>>> = LazyLock::new(Mutex::default);
        if let Some((_, last)) =
            self.0.as_ref().filter(|(key, _)| key.0 == source && key.1 == flags && key.2 == letters)
        {
            return Ok(last.clone());
        }
        let key = (source.to_owned(), flags.to_owned(), letters);
        let kept = || KEPT.lock().unwrap_or_else(PoisonError::into_inner);
        let known = kept().get(&key).cloned();
        let pattern =
            known.map_or_else(|| Pattern::new(source, flags, letters).map(Arc::new), Ok)?;
        let mut kept = kept();
        if kept.len() >= MAX_KEPT {
            kept.clear();
        }
        kept.insert(key.clone(), pattern.clone());
        Ok(self.0.insert((key, pattern)).1.clone())
    }
}
