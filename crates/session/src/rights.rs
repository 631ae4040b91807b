//! Who may run which statement.
//!
//! Every statement of every protocol passes [`Session::authorize`]. The user's roles are read from the
//! node's copy of the catalog each time, so a `REVOKE` or a `DROP USER` reaches open connections.
//!
//! That says only whether the user may do such a thing to any table. A write is then held against its own table, and a
//! query against the connection's [`Clearance`].

use std::borrow::Cow;

use trefoil_cluster::recency::confirm_rights;
use trefoil_cluster::{Clearance, Settings, holder, require, require_on_columns};
use trefoil_model::{Client, Error, ErrorKind, FIRST_USER, Privilege, Result, Role, Scope, Table};
use trefoil_sql::statement::{Command, Definition, Statement};

use super::Session;

/// What a statement needs of its user, and whether the audit log records it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Access {
    /// It concerns only the connection.
    Anyone,
    /// It reads.
    Read,
    /// It saves rows.
    Write,
    /// It changes tables, users or nodes. It is recorded before it runs.
    Admin,
    /// It defines something, and its user is no admin. Each change is held against that user's rights, and it is recorded before it runs.
    Define,
    /// It is for admins too, but must work when the catalog has no majority. It is recorded afterwards.
    Rescue,
    /// It changes the user's own password. It is recorded before it runs.
    Own,
}

impl Access {
    /// There is no arm for "the rest", so that whoever adds a command must decide.
    pub fn of(command: &Command, client: &Client) -> Self {
        use Command::*;
        match command {
            Set { .. } | Reset(_) | Show(_) | DiscardAll | ClearNothing(_) => Self::Anyone,
            Begin(_) | SetTransaction(_) | SetCharacteristics(_) | Commit | Rollback => {
                Self::Anyone
            }
            Savepoint(_) | Release(_) | RollbackTo(_) => Self::Anyone,
            Query(_) | CopyOut(..) | Declare(..) | Signal(..) => Self::Read,
            // What they name is checked itself, each time that it is run or fetched from.
            Named(_) => Self::Anyone,
            InsertValues(..) | InsertQuery(..) | CopyIn(..) | Modify(_) => Self::Write,
            Users(statement) if statement.sets_own_password(client) => Self::Own,
            Define(it) if matches!(**it, Definition::DropTemporary) => Self::Anyone,
            Define(it) if matches!(**it, Definition::RestoreWindows { .. }) => Self::Admin,
            CreateTable { .. } | Define(_) => Self::Define,
            Users(_) => Self::Admin,
            Checkpoint | Drain { .. } | RemoveNode(_) | AcceptClocks | FinishUpgrade | Trash(_) => {
                Self::Admin
            }
            Backup(_) => Self::Admin,
            ShowBackupProgress(_) => Self::Read,
            Recover { .. } | CancelQuery(_) => Self::Rescue,
        }
    }

    fn role(self) -> Option<Role> {
        match self {
            Self::Anyone | Self::Own => None,
            Self::Read => Some(Role::Reader),
            Self::Write => Some(Role::Writer),
            Self::Admin | Self::Define | Self::Rescue => Some(Role::Admin),
        }
    }

    /// A grant of any of these, on any table, does instead of the role.
    fn privileges(self) -> &'static [Privilege] {
        use Privilege::*;
        match self {
            Self::Read => &Privilege::ALL,
            Self::Define => &[Extend],
            Self::Write => &[Insert, Update, Delete, Truncate],
            _ => &[],
        }
    }
}

impl Session {
    /// Fails unless the user may read what describes the whole cluster.
    pub fn check_monitoring(&self) -> Result<()> {
        let catalog = self.engine.cluster().catalog();
        let outcome = require(&catalog, &self.client, Some(Role::Reader)).and_then(|()| {
            Clearance::of(&catalog, &self.client).check_covers_all("monitoring", false)
        });
        self.recorded(outcome, || "read the metrics or the console".into())
    }

    /// Whether its user has got a new password through another connection. This one can then never be used again.
    pub fn has_lost_its_password(&self) -> bool {
        let catalog = self.engine.cluster().catalog();
        let user = catalog.users.get(&self.client.user).filter(|it| it.id == self.client.user_id);
        user.is_some_and(|it| it.password_id != self.client.password_id)
    }

    /// Fails unless the connection may go on reading from a cursor or a portal that is open.
    pub async fn check_fetch(&self) -> Result<()> {
        self.check_not_aborted()?;
        confirm_rights(&**self.engine.cluster(), Some(&self.client)).await?;
        self.require(Access::Read, || "fetch from a cursor".into())
    }

    /// A node without a majority cannot know who has been dropped meanwhile, and a recovery would make its
    /// own list of users the cluster's. So there it is left to the one user who is an admin for ever. Nor can it
    /// know whether that one's password has been replaced, so it asks for more than the password.
    pub(super) async fn check_may_recover(&self) -> Result<()> {
        let alone = match self.client.user == FIRST_USER {
            true => self.engine.cluster().check_may_recover_alone(),
            false => Err(ErrorKind::Forbidden
                .error(format!(
                    "permission denied: without the catalog's majority, only user \"{FIRST_USER}\" may recover"
                ))
                .with_hint(format!("Log in as {FIRST_USER}."))),
        };
        if let Err(refusal) = alone
            && self.engine.cluster().snapshot(None).await.is_err()
        {
            self.engine.audit().denied(&self.client, "RECOVER", &refusal);
            return Err(refusal);
        }
        self.require(Access::Rescue, || "RECOVER".into())?;
        // A recovery may go back to an earlier list of users, so it is a change of users too.
        self.engine.cluster().catalog().users.check_may_manage(&self.client)
    }

    /// Fails unless the user may run this statement now.
    pub(super) fn authorize(&self, statement: &Statement) -> Result<Access> {
        let access = match Access::of(&statement.0, &self.client) {
            Access::Define if self.defines_only_temporary(&statement.0) => {
                return self.require(Access::Read, || statement.summary()).map(|()| Access::Write);
            }
            Access::Define if self.is_admin() => Access::Admin,
            Access::Read if matches!(*statement.0, Command::Signal(..)) && self.is_admin() => {
                Access::Rescue
            }
            access => access,
        };
        self.require(access, || statement.summary()).map(|()| access)
    }

    /// Fails unless the user has this access now. A refusal is recorded, as one of `action`.
    pub(super) fn require(&self, access: Access, action: impl FnOnce() -> String) -> Result<()> {
        self.recorded(self.check_access(access), action)
    }

    /// Brings the catalog up to date if it would refuse a read, a write or a definition, since a grant may have passed this node by.
    pub(super) async fn look_for_grant(&self, statement: &Statement) -> Result<()> {
        let access = Access::of(&statement.0, &self.client);
        if matches!(access, Access::Read | Access::Write | Access::Define)
            && self.check_access(access).is_err_and(|it| it.kind == ErrorKind::Forbidden)
        {
            self.engine.cluster().snapshot(None).await?;
        }
        Ok(())
    }

    pub(super) fn is_admin(&self) -> bool {
        require(&self.engine.cluster().catalog(), &self.client, Some(Role::Admin)).is_ok()
    }

    pub(super) fn check_access(&self, access: Access) -> Result<()> {
        let catalog = self.engine.cluster().catalog();
        require(&catalog, &self.client, access.role()).or_else(|refusal| {
            // One who has lost the role that it has set can still reset that.
            if access == Access::Anyone && catalog.users.of(&self.client).is_some() {
                return Ok(());
            }
            let user = holder(&catalog, &self.client)?;
            let live = catalog.tables.values().filter(|it| it.dropped.is_none());
            let mut rights = live.map(|it| &it.table.declaration.rights);
            let has_one = rights
                .any(|all| access.privileges().iter().any(|&it| all.allow_columns(user, it, &[])))
                || matches!(access, Access::Read | Access::Define)
                    && catalog.schema_rights.values().any(|it| it.let_create(user));
            has_one.then_some(()).ok_or(refusal)
        })
    }

    /// Fails unless the user may write to a table in this way. Returns the rows that it may, unless those are all.
    pub(super) fn require_on(&self, table: &Table, privilege: Privilege) -> Result<Option<Scope>> {
        // A write that has grants on only some columns is held against those once it has named its own.
        let catalog = self.engine.cluster().catalog();
        let outcome = require_on_columns(&catalog, &self.client, table, (privilege, Some(&[])));
        self.recorded(outcome, || trefoil_sql::statement::writing_to(&table.name))
    }

    pub(super) fn recorded<T>(
        &self,
        outcome: Result<T>,
        action: impl FnOnce() -> String,
    ) -> Result<T> {
        outcome.inspect_err(|error| {
            self.progress.lock().is_refusal_recorded = true;
            self.engine.audit().denied(&self.client, &action(), error);
        })
    }

    /// Records a statement's error if it is a refusal that came from its plan or its rows.
    pub(super) fn record_refusal(&self, error: &Error) {
        let is_recorded = std::mem::take(&mut self.progress.lock().is_refusal_recorded);
        if error.kind == ErrorKind::Forbidden && !is_recorded {
            self.engine.audit().denied(&self.client, "read or write", error);
        }
    }

    /// The connection's settings, with the clearance that its user has now.
    pub(super) fn cleared_settings(&self) -> Cow<'_, Settings> {
        let catalog = self.engine.cluster().catalog();
        let mut settings = Cow::Borrowed(&self.variables.settings);
        if !settings.is_cleared_by(&catalog) {
            settings.to_mut().clear_by(&catalog);
        }
        settings
    }
}
