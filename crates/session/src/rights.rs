//! Who may run which statement.
//!
//! Every statement of every protocol passes [`Session::authorize`]. The user's roles are read from the
//! node's copy of the catalog each time, so a `REVOKE` or a `DROP USER` reaches open connections.

use trefoil_cluster::require;
use trefoil_model::{Client, ErrorKind, FIRST_USER, Result, Role};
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
            Query(_) | CopyOut(..) | Declare(..) => Self::Read,
            // What they name is checked itself, each time that it is run or fetched from.
            Named(_) => Self::Anyone,
            InsertValues(..) | InsertQuery(..) | CopyIn(..) | Modify(_) => Self::Write,
            Users(statement) if statement.sets_own_password(client) => Self::Own,
            Define(it) if matches!(**it, Definition::DropTemporary) => Self::Anyone,
            CreateTable { .. } | Define(_) | Users(_) => Self::Admin,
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
            Self::Admin | Self::Rescue => Some(Role::Admin),
        }
    }
}

impl Session {
    /// Fails unless the user may read the `system` tables, and so whatever else describes the cluster.
    pub fn check_monitoring(&self) -> Result<()> {
        self.require(Access::Read, || "read the metrics or the console".into())
    }

    /// Fails unless the connection may go on reading from a cursor or a portal that is open.
    pub fn check_fetch(&self) -> Result<()> {
        self.check_not_aborted()?;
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
            Access::Admin if self.defines_only_temporary(&statement.0) => Access::Write,
            access => access,
        };
        self.require(access, || statement.summary()).map(|()| access)
    }

    /// Fails unless the user has this access now. A refusal is recorded, as one of `action`.
    pub(super) fn require(&self, access: Access, action: impl FnOnce() -> String) -> Result<()> {
        require(&self.engine.cluster().catalog(), &self.client, access.role())
            .inspect_err(|error| self.engine.audit().denied(&self.client, &action(), error))
    }
}
