"""Steps of `cluster/test_founding.py` that other tests share."""

import re

from harness import eventually, wait_until


def configure(node, seeds, cluster=None):
    node.dir.mkdir(exist_ok=True)
    join = [f"127.0.0.1:{seed.peer_port}" for seed in seeds]
    node.configure(id=node.number, base_port=node.port, data_dir="data", pid_file="pid", threads=2, join=join)
    node.configure(cluster=cluster)


def start_until_it_waits(node, why):
    """Fails if the node founds or joins a cluster instead."""
    earlier = len(node.log())
    node.start()
    pattern = f"founding a new|joined as node|{re.escape(why)}"
    assert wait_until(lambda: re.search(pattern, node.log()[earlier:]), "it has decided")[0] == why


def id_of(node):
    return eventually(lambda: node.value("SHOW trefoil.cluster"))
