//! The default of a column that gets another type.
//!
//! A default is stored as its text, which the new type could read as another value: `'10'` is ten seconds to an
//! interval. So it keeps the type that it had, and is cast. As in PostgreSQL, `USING` does not apply to it.

use trefoil_model::{Declared, ErrorKind, Result, SqlType};
use trefoil_scalar::Type;
use trefoil_sql::Query;

use crate::Session;

impl Session {
    /// The text that gives, as the type `new`, the value that the `old` column's default gives.
    pub(super) async fn converted_default(
        &self,
        old: &Declared,
        new: &SqlType,
    ) -> Result<Option<String>> {
        let Some(stored) = &old.default else { return Ok(None) };
        let types = Type::named(&old.ty.name).zip(Type::named(&new.name));
        let Some((from, to)) = types.filter(|(from, to)| from.can_be_assigned_to(*to)) else {
            let name = &old.name;
            let message =
                format!("default for column \"{name}\" cannot be cast automatically to type {new}");
            return Err(ErrorKind::DatatypeMismatch.error(message).with_hint(
                "Drop the default before the change of type, and set another after it.",
            ));
        };
        let is_widened = from.is_number() && to.is_number() && from.fits(to);
        if from == to || is_widened || from.is_string() && to.is_string() {
            return Ok(Some(stored.clone()));
        }
        // Leading spaces say by which rules its buckets go.
        let (mark, text) = stored.split_at(stored.len() - stored.trim_start().len());
        let query = Query::new(&format!("SELECT ({text})"));
        let prepared = self.engine.prepare(&query, &[], &self.variables.settings).await?;
        let is_untyped = Type::of(prepared.schema.field(0).data_type()).is_none_or(Type::is_string);
        let value = if is_untyped { format!("CAST({text} AS {})", old.ty) } else { text.into() };
        // A cast would cut a text that is too long, which a write refuses.
        let is_text = to.element().unwrap_or(to).is_string();
        let new = if is_text { SqlType::named(&new.name) } else { new.clone() };
        Ok(Some(format!("{mark}CAST({value} AS {new})")))
    }
}
