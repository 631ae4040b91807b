//! `system.problems`: what [`find_problems`](trefoil_cluster::find_problems) lists.

use trefoil_model::Problem;

use super::computed::Columns;

pub(super) fn columns(columns: &mut Columns<'_, Problem>) {
    columns.text("severity", |problem| Some(problem.severity.name().into()));
    columns.text("kind", |problem| Some(problem.kind.clone()));
    columns.text("message", |problem| Some(problem.message.clone()));
}
