"""Drives headless Chromium through ChromeDriver's WebDriver protocol."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .http_client import send_request
from .processes import wait_until

# WebDriver's code points for keys.
TAB, ENTER, ARROW_RIGHT, ARROW_DOWN = "\ue004", "\ue007", "\ue014", "\ue015"

CHROMIUM_FLAGS = [
    "--headless",
    "--hide-scrollbars",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


def is_browser_installed() -> bool:
    return all(shutil.which(program) for program in ("chromium", "chromedriver"))


class Browser:
    def __init__(self, driver_url: str, profile_directory: Path) -> None:
        self._driver_url = driver_url
        self._session_path = "/session"
        flags = [*CHROMIUM_FLAGS, f"--user-data-dir={profile_directory}"]
        if os.geteuid() == 0:
            flags.append("--no-sandbox")  # Chromium's sandbox refuses to run as root.
        capabilities = {
            "goog:chromeOptions": {"binary": shutil.which("chromium"), "args": flags},
            "goog:loggingPrefs": {"browser": "ALL"},
        }
        session = self._send_command("", capabilities={"alwaysMatch": capabilities})
        self._session_path += f"/{session['sessionId']}"

    def _send_command(self, path: str, /, **body: object) -> Any:
        response = send_request(self._driver_url, "POST", self._session_path + path, body=body, timeout=180)
        assert response.status == 200, f"WebDriver {path} returned {response.status}: {response.body[:500]!r}"
        return response.parse_json()["value"]

    def _send_devtools_command(self, command: str, **parameters: object) -> Any:
        return self._send_command("/goog/cdp/execute", cmd=command, params=parameters)

    def open_url(self, url: str) -> None:
        self._send_command("/url", url=url)

    def open_tab(self) -> None:
        """Later commands go to the new tab, which shares no sessionStorage with the old one."""
        self._send_command("/window", handle=self._send_command("/window/new", type="tab")["handle"])

    def set_viewport(self, width: int, height: int) -> None:
        self._send_devtools_command(
            "Emulation.setDeviceMetricsOverride",
            width=width,
            height=height,
            deviceScaleFactor=1,
            mobile=False,
        )

    def evaluate_expression(self, expression: str, *arguments: object) -> Any:
        return self._send_command("/execute/sync", script=f"return {expression}", args=arguments)

    def map_elements(self, selector: str, expression: str) -> list[Any]:
        """Evaluates `expression` for each visible `element` that matches `selector`."""
        results: list[Any] = self.evaluate_expression(
            "[...document.querySelectorAll(arguments[0])]"
            f".filter((element) => element.checkVisibility()).map((element) => {expression})",
            selector,
        )
        return results

    def get_texts(self, selector: str) -> list[str]:
        return self.map_elements(selector, "element.textContent")

    def wait_for_text(self, selector: str, expected: str = "") -> None:
        """Waits for a visible element that matches `selector` and contains `expected`."""
        try:
            wait_until(
                lambda: any(expected in text for text in self.get_texts(selector)),
                f"{expected!r} in {selector}",
            )
        except TimeoutError as error:
            page_text = self.evaluate_expression("document.body.innerText")
            raise TimeoutError(f"{error}; page: {page_text!r}; console: {self.read_console()}") from None

    def click_element(self, selector: str) -> None:
        self.wait_for_text(selector)
        (element_id,) = self._send_command("/element", using="css selector", value=selector).values()
        self._send_command(f"/element/{element_id}/click")

    def press_keys(self, keys: str) -> None:
        """Sends `keys` to the focused element."""
        actions = [{"type": action, "value": key} for key in keys for action in ("keyDown", "keyUp")]
        self._send_command("/actions", actions=[{"type": "key", "id": "keyboard", "actions": actions}])

    def read_console(self) -> list[dict[str, Any]]:
        """Returns the entries since the last call, each with "source" and "message"."""
        return list(self._send_command("/se/log", type="browser"))


@contextlib.contextmanager
def run_browser(directory: Path) -> Iterator[Browser]:
    log_path = directory / "chromedriver.log"
    # With port 0, ChromeDriver draws a port that is free for IPv6, and exits if it is in use for IPv4.
    with socket.socket() as reservation, log_path.open("wb") as log:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        driver = subprocess.Popen(["chromedriver", f"--port={port}"], stdout=log, stderr=log, process_group=0)
        try:
            wait_until(
                lambda: "successfully" in log_path.read_text() or driver.poll() is not None,
                "ChromeDriver to listen",
            )
            assert driver.poll() is None, log_path.read_text()
            yield Browser(f"http://127.0.0.1:{port}", directory / "profile")
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(driver.pid, signal.SIGKILL)
            driver.wait()
