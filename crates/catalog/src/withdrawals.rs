//! Which changes can take a right away.
//!
//! Such a change returns only once every node has it, or has stopped serving by the rights that it knew. The matches
//! here list what is harmless, and have no arm for the rest, so that each new kind of change must be decided.
#![deny(clippy::wildcard_enum_match_arm)]

use std::time::Duration;

use trefoil_model::{Edit, RightsEdit, SchemaEdit};

use crate::{Change, Redefinition, UserChange, UserEdit};

impl Change {
    /// How long a node may go by the users and rights that it last confirmed. That outlasts an election.
    pub const RIGHTS_LEASE: Duration = Duration::from_secs(10);

    /// Whether it can keep a user from rows, or set a limit on it.
    pub fn withdraws_rights(&self) -> bool {
        use Change::*;
        match self {
            Once(_, change) | Filled(_, change) => change.withdraws_rights(),
            Together(changes) => changes.iter().any(Self::withdraws_rights),
            Users { change, .. } => of_users(change),
            Redefine(changes) => changes.iter().any(|it| of_definition(it, changes)),
            // A dropped table keeps its rights for earlier snapshots, which are all that a node without the change serves.
            DropTable(_) | Purge(_) | Expire => false,
            CreateTable { .. } | RestoreTable { .. } | RestoreWindows(_) | Restore(..) => false,
            AlterTable(..) | Feed(..) | SpareColumns(..) | TakeColumns(..) => false,
            OpenWindow { .. } | Transitions(_) | Transactions(_) | Upkeep(_) => false,
            GiveUpFillings(_) | NoteMissed(..) | Audit(_) | Secrets(_) | SetFormat { .. } => false,
            Join(_) | Reinstate(_) | Drain { .. } | RemoveNode(_) | SetCapacity(..) => false,
            Repair(_) | Recover | NoteLapse { .. } => false,
            SetTime(_) | SkipStamps(_) | ResumeStamps(_) => false,
        }
    }
}

fn of_users(change: &UserChange) -> bool {
    use UserEdit::*;
    let withdraws = |edit: &UserEdit| match edit {
        Revoke(_) | Leave(_) | Password(_) => true,
        Login(can_login) => !can_login,
        ConnectionLimit(most) | RunningQueries(most) => most.is_some(),
        StatementTime(most) => most.is_some(),
        Grant(_) | Join(_) | Set(..) | Reset(_) => false,
    };
    match change {
        UserChange::Drop { .. } => true,
        UserChange::Alter(_, edits) => edits.iter().any(withdraws),
        UserChange::Create(..) | UserChange::Confirm => false,
    }
}

/// For one of `all` the changes of a commit.
fn of_definition(change: &Redefinition, all: &[Redefinition]) -> bool {
    use Redefinition::*;
    match change {
        Edit(_, edit) => of_table(edit),
        RightsInTrash(..) => true,
        Schema(name, SchemaEdit::Owner(_)) => !all.contains(&CreateSchema(name.clone())),
        Schema(_, SchemaEdit::Creators(grants, _)) => !grants,
        // These bear only on what is defined later, which takes the catalog's leader.
        Schema(_, SchemaEdit::Defaults(..) | SchemaEdit::Restore(_)) | DropSchema(_) => false,
        Show { .. } | CreateSchema(_) | Drop(_) | Supersede(..) => false,
        Tie(..) | Expect(..) | Trace(..) | Outdate(..) | Keep(..) | Recompute(..) => false,
        KeepGroups(..) | DropWindows(..) => false,
    }
}

fn of_table(edit: &Edit) -> bool {
    match edit {
        Edit::Rights(edit) => match edit {
            RightsEdit::Revoke(..) | RightsEdit::DropPolicy(_) | RightsEdit::Owner(_) => true,
            RightsEdit::RowSecurity(is_on) => *is_on,
            RightsEdit::Columns(grants, ..) => !grants,
            RightsEdit::Grant(..) | RightsEdit::CreatePolicy(..) => false,
        },
        // A view's new query may show less.
        Edit::Query(..) => true,
        Edit::Reserve(_) | Edit::ReserveTag(_) | Edit::Show(..) | Edit::Column(..) => false,
        Edit::Move(..) | Edit::Options(_) | Edit::Comment(_) => false,
        Edit::StartOffset(_) | Edit::StartInterval(..) => false,
    }
}
