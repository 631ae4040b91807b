//! Ports for the nodes, from the pool that `tests/harness/ports.py` describes and shares.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::sync::Mutex;
use std::thread::sleep;
use std::time::Duration;

pub const PORTS_OF_NODE: u16 = 4;
const POOL: Range<u16> = 23_000..32_600;
const BLOCK: u16 = 50;
const NODES_IN_BLOCK: usize = ((BLOCK - 1) / PORTS_OF_NODE) as usize;

/// Where each node listens.
pub struct Ports {
    first: Option<u16>,
    /// Each block's first port, and the socket that claims it.
    blocks: Mutex<Vec<(u16, TcpListener)>>,
}

impl Ports {
    /// The ports from `first` on, or else free ones.
    pub fn new(first: Option<u16>) -> Self {
        Self { first, blocks: Mutex::default() }
    }

    /// The first port of the node with this id. It waits while the pool is empty.
    pub fn of_node(&self, id: usize) -> u16 {
        if let Some(first) = self.first {
            return first + PORTS_OF_NODE * (id as u16 - 1);
        }
        let (block, place) = ((id - 1) / NODES_IN_BLOCK, (id - 1) % NODES_IN_BLOCK);
        let mut blocks = self.blocks.lock().expect("nothing panics with it");
        while blocks.len() <= block {
            match POOL.step_by(BLOCK.into()).find_map(claim) {
                Some(claimed) => blocks.push(claimed),
                None => sleep(Duration::from_secs(1)),
            }
        }
        blocks[block].0 + PORTS_OF_NODE * place as u16
    }
}

fn claim(first: u16) -> Option<(u16, TcpListener)> {
    let listen = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let last = first + BLOCK - 1;
    let token = listen(last)?;
    (first..last).all(|port| listen(port).is_some()).then_some((first, token))
}
