//! `BACKUP TO`, `RESTORE FROM` and `VERIFY BACKUP FROM`, which `trefoil backup` and `trefoil restore` send.

use std::collections::BTreeMap;

use trefoil_backup::{Action, Location, Request};
use trefoil_model::{ErrorKind, Result};

use crate::lexer::Lexer;

/// Which of the three statements it is.
#[derive(Clone, Copy)]
pub(super) enum Verb {
    Backup,
    Restore,
    Verify,
}

/// Parses the place and the options that follow a statement's first words.
pub(super) fn parse(verb: Verb, lexer: &mut Lexer) -> Result<Request> {
    let place = lexer.value()?;
    let mut options = BTreeMap::new();
    if lexer.keywords("with") {
        options.extend(lexer.group(|lexer| {
            let name = lexer.name()?;
            lexer.expect_symbol(b'=')?;
            Ok((name, lexer.value()?))
        })?);
    }
    let invalid =
        |name: &str| ErrorKind::InvalidParameter.error(format!("option {name} is not valid"));
    let mut number = |name: &str| {
        let number = options.remove(name).map(|text| text.parse::<u64>().ok().filter(|it| *it > 0));
        number.map(|it| it.ok_or_else(|| invalid(name))).transpose()
    };
    let job = number("job")?.unwrap_or_else(rand::random);
    let action = match verb {
        Verb::Backup => Action::Backup {
            keep: number("keep")?.map(|keep| keep as usize),
            full: options
                .remove("full")
                .map_or(Ok(false), |it| it.parse().map_err(|_| invalid("full")))?,
        },
        Verb::Restore => Action::Restore {
            backup: options.remove("backup"),
            table: options.remove("table").map(|table| {
                let new_name = options.remove("as").unwrap_or_else(|| table.clone());
                (table, new_name)
            }),
        },
        Verb::Verify => Action::Verify { backup: options.remove("backup") },
    };
    match options.keys().find(|name| !Location::is_option(name)) {
        Some(name) => Err(invalid(name)),
        None => {
            let location = Location { place, options: options.into_iter().collect() };
            location.check_urls()?;
            Ok(Request { location, action, job })
        }
    }
}
