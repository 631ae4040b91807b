"""Steps of `recovery/test_last_copies.py` that other tests share."""

from harness import eventually, trefoil, wait_until


def recover(through, lost):
    numbers = ",".join(str(node.number) for node in lost)
    return trefoil("recover", "--lost", numbers, "--url", through.url, check=False)


def damage_log(node):
    with min(node.data.glob("log/*.raftlog")).open("r+b") as file:
        file.seek(200)
        file.write(b"oops")


def until_catalog_is_saved(node, table):
    """A node looks at its earlier disks each time that it has saved its catalog."""
    eventually(lambda: node.sql(f"CREATE TABLE IF NOT EXISTS {table} (k int)"))
    wait_until(lambda: table.encode() in node.saved_catalog(), "it has saved its catalog")


def damage_disk_id(node):
    with (node.data / "disk").open("r+b") as file:
        file.write(b"oops")
