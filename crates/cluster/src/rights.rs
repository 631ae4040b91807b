//! Holds a client against its user's roles.

use trefoil_catalog::Catalog;
use trefoil_model::{Client, ErrorKind, Result, Role};

/// Fails unless the client's user still exists, and has `role`.
pub fn require(catalog: &Catalog, client: &Client, role: Option<Role>) -> Result<()> {
    let name = &client.user;
    let Some(user) = catalog.users.of(client) else {
        let message = format!("user \"{name}\" has been dropped, locked or given a new password");
        return Err(ErrorKind::LoginRefused.error(message));
    };
    match role.filter(|&role| !user.has(role)).map(Role::name) {
        None => Ok(()),
        Some(role) => Err(ErrorKind::Forbidden
            .error(format!("permission denied: user \"{name}\" lacks the role {role}"))
            .with_hint(format!("Ask an admin to GRANT {role} TO \"{name}\"."))),
    }
}
