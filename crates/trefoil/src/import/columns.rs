//! Decides where each column of a file goes.

use anyhow::{Context, Result, bail, ensure};
use trefoil_model::{ColumnType, find_named};
use trefoil_scalar::text::excerpt;

use crate::definition::Definition;

#[derive(clap::Args)]
#[command(next_help_heading = "Columns")]
pub struct ColumnOptions {
    /// Gives a file's column another name, as in "Power (kW)=kw". Two for the time are joined, as date and clock
    #[arg(long, value_name = "NAME=COLUMN", value_parser = renaming)]
    rename: Vec<(String, String)>,

    /// Gives every row a value that the file lacks, as in turbine=T1
    #[arg(long, value_name = "COLUMN=VALUE", value_parser = assignment)]
    pub set: Vec<(String, String)>,

    /// Leaves out a file's column
    #[arg(long, value_name = "NAME")]
    ignore: Vec<String>,

    /// Leaves out the columns that the table lacks
    #[arg(long, conflicts_with = "unpivot")]
    ignore_unknown: bool,

    /// Makes a row of each value in the columns that the table lacks. With sensor=value, the column's name
    /// goes to "sensor", and its value to "value"
    #[arg(long, value_name = "TAG=VALUE", value_parser = assignment)]
    pub unpivot: Option<(String, String)>,
}

fn assignment(text: &str) -> Result<(String, String)> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).context("it has no =")
}

/// A file's name may have a `=` of its own.
fn renaming(text: &str) -> Result<(String, String)> {
    text.rsplit_once('=').map(|(from, to)| (from.into(), to.into())).context("it has no =")
}

/// What becomes of a file's column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It goes to this column of the table.
    Saved(usize),
    /// Its values become rows with this tag.
    Unpivoted(String),
    Ignored,
    /// It has no name, as after a comma that ends the header, and may have no value.
    Blank,
}

/// A column of a file.
#[derive(Clone)]
pub struct Column {
    /// As the file spells it.
    pub name: String,
    pub fate: Fate,
    /// That of the table's column, or else text.
    pub ty: ColumnType,
    pub is_tag: bool,
}

impl Column {
    pub fn is_read(&self) -> bool {
        !matches!(self.fate, Fate::Ignored | Fate::Blank)
    }
}

/// How one file's rows become the table's.
pub struct Mapping {
    pub columns: Vec<Column>,
    /// Columns of the table, each with the text of its one value.
    pub constants: Vec<(usize, String)>,
    /// The table's columns for the names and the values of those that are unpivoted.
    pub unpivot: Option<[usize; 2]>,
}

impl ColumnOptions {
    /// What one of `all` a file's columns is called here, unless it is to be left out. A flag may give its name in
    /// another case, if that is no other column's.
    pub fn name_of<'a>(&'a self, name: &'a str, all: &[String]) -> Option<&'a str> {
        let is_it = |given: &str| {
            let bare = given.trim();
            given == name
                || bare == name
                || bare.to_lowercase() == name.to_lowercase() && !all.iter().any(|it| it == bare)
        };
        let exact = self.rename.iter().find(|it| it.0 == name);
        let renamed = exact.or_else(|| self.rename.iter().find(|it| is_it(&it.0)));
        (!self.ignore.iter().any(|it| is_it(it))).then(|| renamed.map_or(name, |it| &it.1))
    }

    /// The table's column that one of `all` a file's goes to.
    pub fn find(&self, table: &Definition, name: &str, all: &[String]) -> Option<usize> {
        find(table, self.name_of(name, all)?)
    }

    /// `not_a_header` says what to do if no name is known.
    pub fn map(&self, table: &Definition, names: &[String], not_a_header: &str) -> Result<Mapping> {
        let of_flag = |flag: &str, name: &str| {
            find(table, name)
                .with_context(|| format!("{flag}: column \"{name}\" is not in the table"))
        };
        let unpivot = self.unpivot.iter().flat_map(|(tag, value)| [tag, value]);
        let unpivot = unpivot.map(|name| of_flag("--unpivot", name)).collect::<Result<Vec<_>>>()?;
        let unpivot = <[usize; 2]>::try_from(unpivot).ok();
        if let Some([tag, _]) = unpivot {
            let name = &table.columns[tag];
            ensure!(
                table.tags.contains(name),
                "--unpivot: \"{name}\" is not a tag of the primary key"
            );
        }
        let constants =
            self.set.iter().map(|(name, value)| Ok((of_flag("--set", name)?, value.clone())));
        let constants = constants.collect::<Result<Vec<_>>>()?;
        if !names.iter().any(|name| self.find(table, name, names).is_some()) {
            let (first, all) =
                (excerpt(names.first().map_or("", |it| it)), table.columns.join(", "));
            bail!(
                "column \"{first}\" is not in the table, and nor is any other: its columns are {}\n\
                 Give --rename \"{first}=COLUMN\".{not_a_header}",
                excerpt(&all)
            );
        }

        let column = |name: &String| {
            let fate = match (self.name_of(name, names), self.find(table, name, names)) {
                (_, Some(column)) => Fate::Saved(column),
                (None, _) => Fate::Ignored,
                (Some(""), _) if !self.ignore_unknown => Fate::Blank,
                (Some(tag), _) if unpivot.is_some() => Fate::Unpivoted(tag.into()),
                (Some(own), _) if own == name && self.ignore_unknown => Fate::Ignored,
                (Some(own), _) => bail!(
                    "column \"{own}\" is not in the table\nGive --rename \"{name}=COLUMN\", \
                     --ignore-unknown, or --unpivot if it is one of many sensors."
                ),
            };
            let to = match fate {
                Fate::Saved(column) => Some(column),
                Fate::Unpivoted(_) => unpivot.map(|[_, value]| value),
                Fate::Ignored | Fate::Blank => None,
            };
            let is_tag = to.is_some_and(|to| table.tags.contains(&table.columns[to]));
            let ty = to.map_or(ColumnType::Text, |to| table.types[to]);
            Ok(Column { name: name.clone(), fate, ty, is_tag })
        };
        let mapping = Mapping {
            columns: names.iter().map(column).collect::<Result<_>>()?,
            constants,
            unpivot,
        };
        mapping.check(table).map(|()| mapping)
    }
}

impl Mapping {
    /// The file's columns that go to one of the table's.
    pub fn sources(&self, column: usize) -> impl Iterator<Item = usize> {
        (0..self.columns.len()).filter(move |&at| self.columns[at].fate == Fate::Saved(column))
    }

    /// How many flags fill one of the table's columns.
    pub fn flags_for(&self, column: usize) -> usize {
        let filled = self.constants.iter().map(|it| it.0).chain(self.unpivot.into_iter().flatten());
        filled.filter(|&it| it == column).count()
    }

    /// Nothing may be given twice, since one of the two would be lost.
    fn check(&self, table: &Definition) -> Result<()> {
        for (column, name) in table.columns.iter().enumerate() {
            let most = if table.types[column] == ColumnType::Timestamp { 2 } else { 1 };
            ensure!(
                self.sources(column).count() + most * self.flags_for(column) <= most,
                "column \"{name}\" is given twice\nLeave out one with --ignore, or give it another name with --rename."
            );
        }
        let mut tags = std::collections::HashSet::new();
        for column in &self.columns {
            if let Fate::Unpivoted(tag) = &column.fate {
                ensure!(tags.insert(tag), "two columns are called \"{tag}\"");
            }
        }
        ensure!(
            self.unpivot.is_none() || !tags.is_empty(),
            "--unpivot: the table has all the file's columns, so none is left to make rows of"
        );
        Ok(())
    }
}

/// The table's column of this name, or else the only one that differs from it just in case, or in punctuation too.
fn find(table: &Definition, name: &str) -> Option<usize> {
    let all = || table.columns.iter().map(String::as_str).zip(0_usize..);
    let only = |simplify: fn(&str) -> String| {
        let wanted = simplify(name);
        let mut alike = all().filter(|it| !wanted.is_empty() && simplify(it.0) == wanted);
        alike.next().filter(|_| alike.next().is_none()).map(|it| it.1)
    };
    let is_plain = |&column: &usize| table.columns[column] == plain_name(&table.columns[column]);
    find_named(all(), name)
        .or_else(|| only(str::to_lowercase))
        .or_else(|| only(plain_name).filter(is_plain))
}

/// A name that needs no quotes for its case or its punctuation: `power_kw` for `Power (kW)`.
pub fn plain_name(name: &str) -> String {
    let words = name.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty());
    trefoil_model::cut_name(&Vec::from_iter(words).join("_").to_lowercase())
        .trim_end_matches('_')
        .into()
}
