//! `FETCH`, `MOVE`, `CLOSE`, `PREPARE`, `EXECUTE` and `DEALLOCATE`: SQL's way to the same portals
//! and prepared statements that the extended protocol keeps.

use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use pgwire::api::Type;
use trefoil_cluster::Answer;
use trefoil_model::{ErrorKind, Result};
use trefoil_sql::statement::{Arguments, Direction, Named, Statement};

use super::connection::Connection;
use super::inventory::Origin;
use super::portal::{Prepared, Stage};
use super::request::Formats;
use super::{spelling, types};
use crate::supervise;

impl Connection<'_> {
    /// Carries out a statement. If it is an `EXECUTE` of a query, the rows are returned.
    /// In the extended protocol, their columns have been described before.
    pub async fn carry_out(&mut self, named: Named, is_described: bool) -> Result<Option<Answer>> {
        let tag = match named {
            Named::Execute { name, arguments } => {
                return self.execute_prepared(&name, arguments, is_described).await;
            }
            Named::Fetch { name, direction, .. } => {
                return self.fetch(&name, direction, None).await.map(|()| None);
            }
            Named::Prepare { name, text, types, statement } => {
                let mut given = Vec::new();
                if let Some(types) = types {
                    let columns = self.session.prepare(&types, &[]).await?.schema;
                    let fields = columns.iter().flat_map(|columns| columns.fields());
                    given.extend(fields.map(|field| Some(types::of_column(field))));
                }
                let prepared =
                    Prepared::of(&self.session, statement, given, Origin::new(&text, true)).await?;
                self.statements.insert(&name, Arc::new(prepared))?;
                "PREPARE"
            }
            Named::Deallocate(Some(name)) => {
                self.statements.get(&name)?;
                self.statements.remove(&name);
                "DEALLOCATE"
            }
            Named::Deallocate(None) => {
                self.statements.clear();
                "DEALLOCATE ALL"
            }
            Named::Close(Some(name)) => {
                self.portals.get(&name)?;
                self.portals.remove(&name);
                "CLOSE CURSOR"
            }
            Named::Close(None) => {
                self.portals.clear();
                "CLOSE CURSOR ALL"
            }
            Named::DiscardAll => {
                self.statements.clear();
                self.portals.clear();
                "DISCARD ALL"
            }
        };
        self.outbox.complete(tag);
        Ok(None)
    }

    async fn execute_prepared(
        &mut self,
        name: &str,
        arguments: Arguments,
        is_described: bool,
    ) -> Result<Option<Answer>> {
        let prepared = self.statements.get(name)?.clone();
        let prepared =
            prepared.fitting(&self.session, |at| arguments.literal(at), is_described).await;
        // The protocol can prepare an `EXECUTE` of itself.
        let Some(statement) = prepared.statement.as_ref().filter(|it| it.named().is_none()) else {
            return Err(
                ErrorKind::Unsupported.error(format!("\"{name}\" cannot be run by EXECUTE"))
            );
        };
        let (given, wanted) = (arguments.count(), prepared.parameters.len());
        if given != wanted {
            let message = format!("\"{name}\" takes {wanted} parameters, and is given {given}");
            return Err(ErrorKind::Syntax.error(message));
        }
        self.session.freshen_arguments(statement).await?;
        let mut values = match given {
            0 => Vec::new(),
            _ => self.only_row(&arguments.query(|at| prepared.target(at))).await?,
        };
        for (value, ty) in values.iter_mut().zip(&prepared.parameters) {
            if let (&Type::NAME, Some(Some(text))) = (ty, value.try_as_str()) {
                *value = ScalarValue::Utf8(Some(spelling::as_text(ty, text)?.into()));
            }
        }
        for (text, value) in arguments.texts().iter().zip(&values) {
            self.session.note_argument(text, value);
        }
        let unrounded = |(value, text): (_, &String)| prepared.unrounded(value, text.as_bytes());
        let values = Vec::from_iter(values.into_iter().zip(arguments.texts()).map(unrounded));
        self.start(statement, &values, Some(&prepared)).await
    }

    async fn only_row(&mut self, query: &Statement) -> Result<Vec<ScalarValue>> {
        let not_one = || ErrorKind::InvalidQuery.error("an argument of EXECUTE is not one value");
        let mut batches = self.start(query, &[], None).await?.ok_or_else(not_one)?.batches;
        let row =
            batches.try_next().await?.filter(|row| row.num_rows() == 1).ok_or_else(not_one)?;
        if batches.try_next().await?.is_some() {
            return Err(not_one());
        }
        let value =
            |column: &ArrayRef| ScalarValue::try_from_array(column, 0).map_err(|_| not_one());
        row.columns().iter().map(value).collect()
    }

    /// Sends a cursor's rows in these `formats`. Without them it only moves the cursor.
    pub async fn fetch(
        &mut self,
        name: &str,
        direction: Direction,
        formats: Option<&Formats>,
    ) -> Result<()> {
        self.session.check_fetch().await?;
        self.follow_zone(name).await?;
        let portal = self.portals.get(name)?;
        if let Stage::Reading(cursor) = &mut portal.stage {
            cursor.show_in(self.session.zone())?;
        }
        let (skipped, taken) = match (&portal.stage, direction) {
            (_, Direction::Forward(Some(0)) | Direction::Relative(0)) => {
                return Err(Direction::backward());
            }
            (_, Direction::Forward(rows)) => (0, rows),
            (_, Direction::Relative(ahead)) => (ahead - 1, Some(1)),
            (Stage::Reading(cursor), Direction::Absolute(0)) if cursor.position == 0 => {
                (0, Some(0))
            }
            (Stage::Reading(cursor), Direction::Absolute(row)) if row > cursor.position => {
                (row - cursor.position - 1, Some(1))
            }
            (_, Direction::Absolute(_)) => return Err(Direction::backward()),
        };
        // A cursor whose query fails or is cancelled stays spent, so that it cannot seem to have ended.
        let Stage::Reading(mut cursor) = std::mem::replace(&mut portal.stage, Stage::Spent) else {
            let message = format!("portal \"{name}\" is not an open cursor");
            return Err(ErrorKind::UndefinedPortal.error(message));
        };
        let advance = async {
            cursor.skip(Some(skipped)).await?;
            Ok(match formats {
                Some(formats) => {
                    format!("FETCH {}", cursor.send(formats, self.outbox, taken).await?)
                }
                None => format!("MOVE {}", cursor.skip(taken).await?),
            })
        };
        let tag = supervise(advance, self.inbox.hung_up()).await?;
        portal.stage = Stage::Reading(cursor);
        self.outbox.complete(tag);
        Ok(())
    }
}
