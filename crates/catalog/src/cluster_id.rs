//! The id by which configs, backups and clients name a cluster.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use trefoil_model::{Error, ErrorKind};

/// A cluster gets one when it is founded, and [another](crate::Epoch::cluster_id) with each new epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u128);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for ClusterId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let is_well_formed = text.len() == 32 && text.bytes().all(|it| it.is_ascii_hexdigit());
        u128::from_str_radix(text, 16).ok().filter(|_| is_well_formed).map(Self).ok_or_else(|| {
            ErrorKind::InvalidParameter.error("a cluster's id has 32 hexadecimal digits")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_32_hexadecimal_digits_in_either_case() {
        let digits = "00112233445566778899aabbccddeeff";
        assert_eq!(digits.to_uppercase().parse::<ClusterId>().unwrap().to_string(), digits);
        for wrong in ["", &digits[1..], &format!("+{}", &digits[1..]), &format!("0{digits}")] {
            assert!(wrong.parse::<ClusterId>().is_err(), "{wrong}");
        }
    }
}
