"""Debian's headless Chromium, driven by Playwright, which therefore downloads no browser of its own."""

import contextlib
import os

from playwright.sync_api import sync_playwright

from . import system


@contextlib.contextmanager
def launch():
    libraries = [*system.UNPACKED.glob("usr/lib/*-linux-*"), *system.UNPACKED.glob("usr/lib/*-linux-*/pulseaudio")]
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=system.find("usr/lib/chromium/chromium-headless-shell"),
            args=["--no-proxy-server"],
            env=os.environ | {"LD_LIBRARY_PATH": ":".join(map(str, libraries))},
        )
        with contextlib.closing(browser):
            yield browser
