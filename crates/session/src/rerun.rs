//! Begins a query again in another time zone. PostgreSQL takes a portal's snapshot when it is bound, and computes its rows when it is run.

use std::borrow::Cow;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use trefoil_cluster::{Answer, Settings};
use trefoil_model::Result;
use trefoil_sql::Query;

use super::parameters::coerce;
use super::{Session, setting_functions};

/// How a query was begun.
pub struct Rerun {
    settings: Settings,
    parameters: Vec<ScalarValue>,
}

impl Session {
    /// For the query that has just been begun, with these parameters.
    pub fn keep_for_rerun(&self, parameters: &[ScalarValue], types: &[DataType]) -> Result<Rerun> {
        let mut settings =
            self.at_held_snapshot(Cow::Borrowed(&self.variables.settings)).into_owned();
        let read = self.engine.cluster().catalog().snapshot_id(settings.recency.last_read());
        settings.snapshot.get_or_insert(read);
        Ok(Rerun { parameters: coerce(parameters, types, &settings)?, settings })
    }

    /// That query's answer in the connection's zone, if that has changed. Its literal times keep their meaning.
    pub async fn rerun(&self, query: &Query, first: Rerun) -> Result<Option<Answer>> {
        let (Rerun { mut settings, parameters }, now) = (first, &self.variables.settings);
        if settings.time_zone == now.time_zone {
            return Ok(None);
        }
        self.check_fetch().await?;
        settings.clear_by(&self.engine.cluster().catalog());
        let answered = setting_functions::answer(query, &self.variables, Some(&parameters))?;
        let text = &answered.query.text;
        let text = self.with_times_fixed(text, &settings, str::to_owned, |_, _| true).await?;
        (settings.time_zone, settings.variables) = (now.time_zone.clone(), now.variables.clone());
        self.engine.run_coded(&Query::new(&text), parameters, &settings).await.map(Some)
    }
}
