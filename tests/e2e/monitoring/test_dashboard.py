"""The dashboard in headless Chromium, against real clusters and, for 1,000 partitions, a mock API."""

import time

import pytest
from e2e_support import REPOSITORY, EndlessJob, send_request, wait_until
from e2e_support.browser import ARROW_DOWN, ARROW_RIGHT, ENTER, TAB, is_browser_installed, run_browser
from e2e_support.mock_coordinator import JOB_ID, run_mock_coordinator
from e2e_support.series import make_sensor_graph

HTML_TEXT = '<img class="injected" src=x onerror="document.title=1"></h1>&amp;'


@pytest.fixture(scope="module")
def shared_browser(tmp_path_factory):
    if not is_browser_installed():
        pytest.skip("chromium and chromedriver are not on PATH; scripts/test.sh installs them")
    with run_browser(tmp_path_factory.mktemp("browser")) as browser:
        yield browser


@pytest.fixture
def browser(shared_browser):
    """Fails the test on an uncaught exception or a violation of the Content-Security-Policy."""
    shared_browser.set_viewport(1280, 900)
    yield shared_browser
    shared_browser.evaluate_expression("location.protocol === 'http:' && sessionStorage.clear()")
    shared_browser.open_url("about:blank")
    # The browser's own start page logs a message on a machine without a network.
    entries = [
        entry for entry in shared_browser.read_console() if not entry["message"].startswith("chrome://")
    ]
    assert [entry for entry in entries if entry["source"] != "network"] == []


@pytest.fixture
def mock_coordinator():
    with run_mock_coordinator(partition_count=1000) as coordinator:
        yield coordinator


def sign_in(browser, url, token, job_id=None):
    browser.open_url(f"{url}/#/jobs/{job_id}" if job_id else url)
    browser.wait_for_text("#token:focus")
    browser.press_keys(token + ENTER)


def get_url(cluster):
    return cluster.config["coordinator_urls"][0]


def get_fact(browser, label):
    facts = dict(
        browser.map_elements(".facts div", "[...element.children].map((child) => child.textContent)")
    )
    return facts.get(label)


def get_displayed_step(browser):
    return wait_until(lambda: browser.map_elements("#job-facts progress", "element.value"), "the step")[0]


def get_column(browser, table, heading):
    return browser.get_texts(f"{table} td[data-label='{heading}']")


def get_cell_classes(browser, map_number):
    return browser.map_elements(f"figure:nth-child({map_number}) [data-partition]", "element.classList[0]")


def test_files_need_no_token_and_match_their_sources(shared_cluster):
    url = get_url(shared_cluster)
    for path in (REPOSITORY / "web").iterdir():
        response = send_request(url, "GET", "/" if path.name == "index.html" else f"/web/{path.name}")
        assert (response.status, response.body) == (200, path.read_bytes())
        policy = response.headers["content-security-policy"]
        assert "default-src 'none'" in policy
        assert f"connect-src 'self' {url};" in policy
        assert "unsafe" not in policy
    for path in ("/web/missing.js", "/web/..%2FREADME.md", "/web/app.js/extra"):
        assert shared_cluster.send_request("GET", path).status == 404


def test_only_coordinators_are_allowed_origins(shared_cluster):
    url = get_url(shared_cluster)
    for origin, expected in ((url, url), (f"{url}0", None), ("null", None)):
        for method in ("OPTIONS", "GET"):
            response = shared_cluster.send_request(method, "/v1/jobs", headers={"Origin": origin})
            assert response.headers["access-control-allow-origin"] == expected


def test_token_is_checked_and_stays_out_of_urls(browser, shared_cluster):
    url = get_url(shared_cluster)
    sign_in(browser, url, "invalid")
    browser.wait_for_text("#sign-in-error", "refused")
    browser.press_keys(shared_cluster.token + ENTER)
    browser.wait_for_text("#workers td", "worker-3")
    browser.wait_for_text("#simulation", "simulated")
    urls = browser.evaluate_expression("[location.href, ...performance.getEntries().map(({name}) => name)]")
    assert f"{url}/v1/workers" in urls
    assert not any(shared_cluster.token in entry for entry in urls)
    assert all(entry.startswith(f"{url}/") for entry in urls if "://" in entry)
    assert browser.evaluate_expression("[localStorage.length, document.cookie]") == [0, ""]

    browser.open_url(url)
    browser.wait_for_text("#user-name", "admin")
    browser.click_element("#sign-out")
    assert browser.evaluate_expression("sessionStorage.length") == 0
    assert browser.get_texts("#workers") == []


def test_finished_job_shows_its_results_and_its_name_as_text(browser, shared_cluster, small_dataset):
    job_id = shared_cluster.submit_job(small_dataset, 2, "--steps", 50, "--threads", 1, "--name", HTML_TEXT)
    shared_cluster.run_command("wait", job_id)
    accuracy = shared_cluster.get_progress(job_id)["validation_accuracy"]
    sign_in(browser, get_url(shared_cluster), shared_cluster.token)
    browser.wait_for_text("#ended-jobs a", HTML_TEXT)
    browser.click_element(f"#ended-jobs a[href$='{job_id}']")
    browser.wait_for_text("#job-state", "succeeded")
    assert browser.get_texts("#job-name") == [HTML_TEXT]
    assert browser.evaluate_expression("document.querySelector('.injected')") is None
    assert get_fact(browser, "Saved step") == "50"
    assert float(get_fact(browser, "Validation accuracy")[:-1]) == pytest.approx(100 * accuracy, abs=0.051)
    browser.wait_for_text("#loss-chart .curve.series-0")
    browser.wait_for_text("#metric-chart .legend", f"validation {get_fact(browser, 'Validation accuracy')}")
    browser.wait_for_text(
        "#events li", shared_cluster.get_json(f"/v1/jobs/{job_id}/logs")["events"][0]["message"]
    )
    assert browser.get_texts("#cancel") == []

    browser.open_url(f"{get_url(shared_cluster)}/#/jobs/missing")
    browser.wait_for_text("#connection-warning", "Not found")
    assert browser.get_texts("#job-facts") == []


def test_only_the_owner_is_offered_cancellation(browser, start_cluster, small_dataset):
    cluster = start_cluster()
    tokens = {
        name: cluster.send_request("POST", "/v1/users", body={"name": name}).parse_json()["token"]
        for name in ("owner", "reader")
    }
    EndlessJob(cluster, small_dataset, 2).wait_for_fields(state="running")
    submission = {"dataset": str(small_dataset), "workers": 2}
    options = {"token": tokens["owner"], "headers": {"Idempotency-Key": "queued-job"}}
    job_id = cluster.send_request("POST", "/v1/jobs", body=submission, **options).parse_json()["job_id"]

    sign_in(browser, get_url(cluster), tokens["reader"], job_id)
    browser.wait_for_text("#user-name", "reader")
    browser.wait_for_text("#job-state", "queued")
    browser.wait_for_text("#job-reason", "worker")
    assert browser.get_texts("#cancel") == []
    cluster.send_request("DELETE", "/v1/users/reader")
    browser.wait_for_text("#sign-in-error", "refused")

    browser.press_keys(tokens["owner"] + ENTER)
    browser.wait_for_text("#cancel")
    browser.press_keys(TAB + ENTER)
    browser.wait_for_text("#close-dialog:focus")
    assert cluster.get_progress(job_id)["state"] == "queued"
    browser.press_keys(TAB + ENTER)
    browser.wait_for_text("#job-reason", "cancelled by owner")
    assert cluster.get_progress(job_id)["state"] == "cancelled"


def test_page_survives_the_loss_of_the_leader_that_served_it(browser, start_cluster, small_dataset):
    cluster = start_cluster(coordinators=3)
    job = EndlessJob(cluster, small_dataset, 2)
    job.save_checkpoint()
    leader = cluster.get_json("/v1/health")["leader"]
    url = cluster.config["coordinator_urls"][cluster.get_process_names("coordinator").index(leader)]
    sign_in(browser, url, cluster.token, job.job_id)
    wait_until(lambda: len(get_cell_classes(browser, 1)) == 2, "a cell for each partition")

    cluster.kill_process(leader)
    step = job.advance_steps(10)["step"]
    wait_until(lambda: get_displayed_step(browser) >= step, f"the page to show step {step}")
    browser.wait_for_text("#data-age", "Live")
    browser.wait_for_text("#fallback-address a")
    other_urls = set(cluster.config["coordinator_urls"]) - {url}
    [link] = browser.map_elements("#fallback-address a", "element.href")
    assert link in {f"{other_url}/#/jobs/{job.job_id}" for other_url in other_urls}

    cluster.kill_process("worker-0")
    cluster.restart_process("worker-0")
    wait_until(lambda: int(get_fact(browser, "Recoveries")) >= 1, "the page to show a recovery")
    browser.click_element("#cancel")
    browser.click_element("#confirm-cancel")
    browser.wait_for_text("#job-state", "cancelled")


@pytest.mark.skipif(not is_browser_installed(), reason="scripts/test.sh installs chromium")
def test_a_new_tab_gets_the_token_of_an_open_one(shared_cluster, tmp_path):
    with run_browser(tmp_path) as browser:
        sign_in(browser, get_url(shared_cluster), shared_cluster.token)
        browser.wait_for_text("#user-name", "admin")
        browser.open_tab()
        browser.open_url(get_url(shared_cluster))
        browser.wait_for_text("#user-name", "admin")


def test_pauses_are_shown_and_a_cancellation_loses_no_step(browser, start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 600)
    job = EndlessJob(cluster, small_dataset, 2, "--checkpoint-interval", 1_000_000)
    job.advance_steps(10)
    sign_in(browser, get_url(cluster), cluster.token, job.job_id)
    wait_until(lambda: get_fact(browser, "Remaining") not in (None, "\N{EN DASH}"), "the remaining time")

    cluster.pause_process("worker-1")
    browser.wait_for_text("#job-state", "waiting")
    browser.wait_for_text("#job-reason", "unresponsive worker worker-1")
    assert "No straggler" not in browser.get_texts("#stragglers")[0]
    assert "state waiting" in " ".join(cluster.run_command("status", job.job_id).stdout.split())
    browser.click_element("#cancel")
    browser.wait_for_text("#cancel-consequences", "cannot save now. It has no checkpoint")
    cluster.resume_process("worker-1")

    cluster.pause_process("coordinator-0")
    browser.wait_for_text("#data-age", "Updated")
    cluster.resume_process("coordinator-0")
    browser.wait_for_text("#data-age", "Live")
    step = job.advance_steps(10)["step"]
    browser.wait_for_text("#confirm-cancel", "Save and cancel")
    browser.click_element("#confirm-cancel")
    progress = job.wait_for_fields(state="cancelled")
    assert progress["saved_step"] == progress["step"] >= step


def test_a_sweep_is_sorted_and_compared(browser, start_cluster, small_dataset):
    cluster = start_cluster()
    rates = ["0.0001", "0.02", "0.0003"]
    flags = ("--steps", 30, "--evaluation-interval", 5, "--metric", "f1", "--threads", 1)
    job_ids = [cluster.submit_job(small_dataset, 2, "--learning-rate", rate, *flags) for rate in rates]
    cluster.run_command("wait", job_ids[-1])
    sign_in(browser, get_url(cluster), cluster.token)
    browser.click_element("#ended-jobs [data-sort='Best validation']")
    expected = [f"learning_rate {rate}" for rate in sorted(rates, reverse=True)]
    assert get_column(browser, "#ended-jobs", "Settings") == expected

    for job_id in job_ids:
        browser.click_element(f"input[value='{job_id}']")
    browser.click_element("#compare")
    wait_until(lambda: len(browser.get_texts("#compared-metrics .curve")) == 3, "a curve for each job")
    assert get_column(browser, "#compared-jobs", "learning_rate") == rates
    browser.click_element("#compared-jobs a")
    browser.wait_for_text("#metric-chart h2", "F1")
    progress = cluster.get_progress(job_ids[0])
    assert float(get_fact(browser, "Best F1")) == pytest.approx(progress["best_metric"], rel=1e-3)
    assert get_fact(browser, "Best step") == str(progress["best_step"])


def test_queued_jobs_are_listed_in_their_starting_order(browser, start_cluster, small_dataset):
    cluster = start_cluster()
    EndlessJob(cluster, small_dataset, 2, "--name", "running").wait_for_fields(state="running")
    cluster.submit_job(small_dataset, 2, "--name", "second")
    token = cluster.run_command("user", "add", "ada").stdout.strip()
    body = {"dataset": str(small_dataset), "workers": 2, "name": "first"}
    cluster.send_request("POST", "/v1/jobs", body=body, token=token)
    sign_in(browser, get_url(cluster), token)
    browser.wait_for_text("#unfinished-jobs a")
    assert get_column(browser, "#unfinished-jobs", "Job") == ["running", "first", "second"]


def test_preempted_and_unstarted_jobs_say_why_they_wait(browser, start_cluster, small_dataset):
    cluster = start_cluster()
    job = EndlessJob(cluster, small_dataset, 2)
    job.advance_steps(1)
    urgent_job = EndlessJob(cluster, small_dataset, 2, "--priority", "high")
    job.wait_for_fields(state="queued")
    unstarted_id = cluster.submit_job(
        small_dataset, 2, "--priority", "low", "--learning-rate", 0.004, "--time-limit", "3h"
    )
    sign_in(browser, get_url(cluster), cluster.token)
    browser.wait_for_text("#unfinished-jobs", f"preempted by {urgent_job.job_id}")
    priorities = ["".join(text.split()) for text in get_column(browser, "#unfinished-jobs", "Priority")]
    assert priorities == ["high", "normal1preemption", "low"]

    browser.click_element(f"#unfinished-jobs a[href$='{unstarted_id}']")
    browser.wait_for_text("#job-reason", "higher priority")
    browser.wait_for_text("#job-description", "learning rate 0.004")
    facts = [get_fact(browser, label) for label in ("Priority", "Preemptions", "Exchange", "Time limit")]
    assert facts == ["low", "0", "\N{EN DASH}", "0.0 ms of 3.0 h"]
    browser.click_element("#cancel")
    browser.wait_for_text("#cancel-consequences", "no step yet")
    cluster.run_command("cancel", unstarted_id)
    browser.wait_for_text("#cancel-consequences", "has ended: cancelled by admin")
    assert browser.get_texts("#cancel-dialog button") == ["Close"]


def test_paused_worker_and_pending_cancellation_are_shown(browser, start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 600)
    job = EndlessJob(cluster, small_dataset, 2)
    job.advance_steps(1)
    cluster.pause_process("worker-1")
    sign_in(browser, get_url(cluster), cluster.token)
    wait_until(lambda: browser.get_texts("#workers .badge") == ["unresponsive", "busy"], "the paused worker")

    browser.click_element("#unfinished-jobs a")
    browser.click_element("#cancel")
    browser.click_element("#confirm-cancel")
    browser.wait_for_text("#job-state", "cancelling")
    cluster.resume_process("worker-1")
    browser.wait_for_text("#job-state", "cancelled")


def test_one_straggler_among_1000_partitions_is_marked(browser, mock_coordinator):
    sign_in(browser, mock_coordinator.url, "token", JOB_ID)
    browser.wait_for_text("#stragglers", "No straggler")
    assert get_cell_classes(browser, 1) == ["level-0"] * 1000

    partitions = mock_coordinator.progress["partitions"]
    partitions[617].update(busy_seconds=0.3, wait_seconds=0, straggler=True, straggler_cause="compute")
    browser.wait_for_text("#stragglers", "partition 617 (worker-617 on machine-38), slow computation, 3.0")
    assert get_cell_classes(browser, 1) == ["level-0"] * 617 + ["level-6"] + ["level-0"] * 382
    assert get_cell_classes(browser, 2) == ["level-4"] * 617 + ["level-0"] + ["level-4"] * 382
    assert get_cell_classes(browser, 3) == [
        "level-6" if partition["max_staleness"] == 8 else "level-5" for partition in partitions
    ]
    ring_centers = browser.map_elements(
        ".marker.straggler", "[element.cx, element.cy].map(({baseVal}) => Math.floor(baseVal.value))"
    )
    assert ring_centers == [[617 % 40, 617 // 40]] * 3

    browser.click_element("[data-partition='100']")
    browser.press_keys(ARROW_RIGHT + ARROW_DOWN)
    browser.wait_for_text("#selected-partition", "Selected: partition 141 ")
    partitions[5].update(report_age_seconds=60, is_unresponsive=True)
    browser.wait_for_text("#stragglers", "partition 5 (worker-5 on machine-0), for 60 s")
    assert get_cell_classes(browser, 1)[5] == "unreported"
    assert browser.evaluate_expression("document.activeElement.id") == "heat-maps"
    browser.wait_for_text("#partition-table", "unresponsive")
    assert get_column(browser, "#partition-table", "Partition")[:4] == ["5", "617", "0", "1"]
    assert get_column(browser, "#partition-table", "Condition")[:3] == ["unresponsive", "straggler", "normal"]
    for _ in range(2):
        browser.click_element("#partition-table [data-sort='Worker']")
    assert get_column(browser, "#partition-table", "Partition")[:2] == ["999", "998"]


def test_regression_job_shows_its_error_events_and_exchange_reason(browser, mock_coordinator):
    job_path = f"/v1/jobs/{JOB_ID}"
    event = "generation 2 starts at step 100"
    mock_coordinator.progress.update(exchange_mode="fresh", metrics={"validation_mae": 2.5})
    mock_coordinator.progress.update(exchange_reason="fresh until step 300")
    mock_coordinator.progress["selection_metric"] = "validation_mae"
    mock_coordinator.replies[f"{job_path}/logs"]["events"] = [{"time": 1e9, "message": event}]
    mock_coordinator.replies[f"{job_path}/history"]["history"] = [
        {"step": 200, "loss": None, "validation_mae": 2.5, "exchange_mode": "fresh"}
    ]
    sign_in(browser, mock_coordinator.url, "token", JOB_ID)
    browser.wait_for_text("#metric-chart .legend", "validation 2.5")
    browser.wait_for_text("#metric-chart .legend", "fresh steps")
    browser.wait_for_text("#events li", event)
    browser.wait_for_text("#exchange", "fresh until step 300")
    browser.wait_for_text("#loss-chart", "No values")
    assert (get_fact(browser, "Validation MAE"), get_fact(browser, "Exchange")) == ("2.5", "fresh")


def test_negative_loss_is_within_the_chart(browser, mock_coordinator):
    mock_coordinator.replies[f"/v1/jobs/{JOB_ID}/history"]["history"] = [
        {"step": step, "loss": -8 - step / 1000, "exchange_mode": "stale"} for step in range(1, 201)
    ]
    sign_in(browser, mock_coordinator.url, "token", JOB_ID)
    browser.wait_for_text("#loss-chart svg", "8.1")


def test_outage_keeps_the_data_and_marks_it_out_of_date(browser, mock_coordinator):
    sign_in(browser, mock_coordinator.url, "token", JOB_ID)
    browser.wait_for_text("#data-age", "Live")
    browser.wait_for_text("#job-state", "running")
    mock_coordinator.outage_reason = "no leader is elected"
    browser.wait_for_text("#connection-warning", "out of date")
    browser.wait_for_text("#connection-warning", "no leader is elected")
    assert get_displayed_step(browser) == 200
    mock_coordinator.progress["step"] = 350
    mock_coordinator.outage_reason = ""
    wait_until(lambda: get_displayed_step(browser) == 350, "the page to show step 350")
    wait_until(lambda: browser.get_texts("#connection-warning") == [""], "the warning to be removed")


def test_page_behind_a_proxy_sends_nothing_to_the_listed_coordinators(browser, mock_coordinator):
    with run_mock_coordinator(partition_count=1) as other_server:
        mock_coordinator.replies["/web/coordinators.json"] = [other_server.url]
        sign_in(browser, mock_coordinator.url, "token", JOB_ID)
        browser.wait_for_text("#data-age", "Live")
        mock_coordinator.outage_reason = "no leader is elected"
        browser.wait_for_text("#connection-warning", "no leader is elected")
        assert other_server.requested_paths == []


@pytest.mark.parametrize("width", [360, 800, 1280])
def test_long_html_values_stay_text_and_fit_the_width(browser, mock_coordinator, width):
    text = HTML_TEXT + "x" * 900
    mock_coordinator.progress.update(name=text, reason=text, exchange_reason=text)
    mock_coordinator.progress["partitions"][3].update(worker=text, machine=text, straggler=True)
    mock_coordinator.replies["/v1/workers"]["workers"][999].update(name=text, state="lost")
    mock_coordinator.replies[f"/v1/jobs/{JOB_ID}/logs"]["events"] = [{"time": 1e9, "message": text}]
    browser.set_viewport(width, 800)

    def assert_text_fits(*selectors):
        for selector in selectors:
            browser.wait_for_text(selector, text)
        assert browser.evaluate_expression("document.querySelector('.injected')") is None
        assert not any(browser.map_elements("html, .table", "element.scrollWidth > element.clientWidth"))

    sign_in(browser, mock_coordinator.url, "token")
    assert_text_fits("#unfinished-jobs a", "#unfinished-jobs p", "#workers tr:first-child td")
    browser.click_element("#unfinished-jobs a")
    assert_text_fits("#job-name", "#job-reason", "#stragglers", "#exchange", "#events")


def test_racks_and_lost_data_are_shown(browser, mock_coordinator):
    message = "piece model of step 4 is lost"
    mock_coordinator.progress.update(
        state="cancelled", reason="cancelled by admin", data_state="lost", data_error=message
    )
    mock_coordinator.replies["/v1/workers"]["workers"][0]["rack"] = "north"
    sign_in(browser, mock_coordinator.url, "token")
    browser.wait_for_text("#workers", "rack north")
    browser.open_url(f"{mock_coordinator.url}/#/jobs/{JOB_ID}")
    browser.wait_for_text("#job-state", "cancelled (data lost)")
    browser.wait_for_text("#job-reason", f"cancelled by admin; {message}")


def test_filter_finds_a_worker_beyond_the_listed_rows(browser, mock_coordinator):
    sign_in(browser, mock_coordinator.url, "token")
    browser.wait_for_text("#workers", "The first 100 of 1,000")
    assert browser.get_texts("#simulation") == []
    browser.press_keys(TAB + "WORKER-987")
    assert browser.get_texts("#workers td:first-child") == ["worker-987"]


def test_curves_that_cannot_be_loaded_are_not_called_absent(browser, mock_coordinator):
    mock_coordinator.replies[f"/v1/jobs/{JOB_ID}/history"]["history"] = []
    sign_in(browser, mock_coordinator.url, "token", JOB_ID)
    browser.wait_for_text("#loss-chart", "Not loaded")


def test_a_comparison_has_a_chart_for_each_selection_metric(browser, mock_coordinator):
    other_job = mock_coordinator.progress | {"job_id": "job-2", "selection_metric": "validation_mae"}
    mock_coordinator.replies["/v1/jobs"]["jobs"].append(other_job)
    for job_id, key in ((JOB_ID, "validation_accuracy"), ("job-2", "validation_mae")):
        mock_coordinator.replies[f"/v1/jobs/{job_id}/history"] = {"history": [{"step": 25, key: 0.5}]}
    sign_in(browser, f"{mock_coordinator.url}/#/compare/{JOB_ID},job-2", "token")
    wait_until(lambda: len(browser.map_elements("#compared-metrics .curve", "0")) == 2, "both curves")


def test_an_old_job_stays_listed_when_it_ends_and_leaves_the_selection_when_deleted(
    browser, mock_coordinator
):
    replies = mock_coordinator.replies
    replies["/v1/jobs?state=unfinished"], replies["/v1/jobs"] = replies["/v1/jobs"], {"jobs": []}
    sign_in(browser, mock_coordinator.url, "token")
    browser.click_element(f"input[value='{JOB_ID}']")

    replies[f"/v1/jobs?job_ids={JOB_ID}"] = {"jobs": [mock_coordinator.progress | {"state": "succeeded"}]}
    del replies["/v1/jobs?state=unfinished"]
    browser.wait_for_text("#ended-jobs a", "mock job")
    browser.wait_for_text("#compare", "(1)")

    del replies[f"/v1/jobs?job_ids={JOB_ID}"]
    wait_until(lambda: browser.get_texts("#compare") == [], "an empty selection")


def test_signing_out_clears_the_filter_and_the_selection(browser, mock_coordinator):
    sign_in(browser, mock_coordinator.url, "token")
    browser.click_element(f"input[value='{JOB_ID}']")
    browser.evaluate_expression("document.getElementById('filter').value = 'mock'")

    browser.click_element("#sign-out")
    browser.wait_for_text("#token:focus")
    browser.press_keys("token" + ENTER)

    browser.wait_for_text("#unfinished-jobs a")
    assert browser.map_elements("#filter", "element.value") == [""]
    assert browser.get_texts("#compare") == []


def test_notice_of_another_coordinator_ends_when_the_own_one_returns(browser, start_cluster):
    cluster = start_cluster(coordinators=3)
    sign_in(browser, get_url(cluster), cluster.token)
    browser.wait_for_text("#workers td", "worker-1")
    cluster.kill_process("coordinator-0")
    browser.wait_for_text("#fallback-address a")

    cluster.restart_process("coordinator-0")

    wait_until(lambda: not browser.get_texts("#fallback-address a"), "the end of the notice")


def test_dialog_of_a_pending_cancellation_does_not_offer_to_keep_the_job(browser, mock_coordinator):
    mock_coordinator.progress.update(state="stalled", pending_stop="cancellation")
    browser.set_viewport(360, 700)
    sign_in(browser, mock_coordinator.url, "token", JOB_ID)
    browser.wait_for_text("#job-state", "cancelling")

    browser.click_element("#cancel")

    browser.wait_for_text("#cancel-consequences", "A cancellation is under way")
    assert browser.get_texts("#close-dialog") == ["Close"]


def test_buttons_of_the_dialog_do_not_touch_on_a_phone(browser, mock_coordinator):
    browser.set_viewport(360, 700)
    sign_in(browser, mock_coordinator.url, "token", JOB_ID)
    browser.wait_for_text("#job-state", "running")

    browser.click_element("#cancel")

    first, _, last = browser.map_elements("dialog button", "element.getBoundingClientRect().toJSON()")
    assert last["top"] > first["bottom"] + 4


@pytest.mark.parametrize("text", ["sweep-7", "high"])
def test_filter_matches_the_sweep_and_the_priority(browser, mock_coordinator, text):
    mock_coordinator.progress.update(sweep_id="sweep-7", priority="high")
    mock_coordinator.replies["/v1/jobs"]["next_before"] = 5
    sign_in(browser, mock_coordinator.url, "token")
    browser.wait_for_text("#workers td")

    browser.click_element("#filter")
    browser.press_keys(text)

    browser.wait_for_text("#workers", "None.")
    assert get_column(browser, "#unfinished-jobs", "Job") == ["mock job"]
    assert browser.get_texts("#ended-jobs") == ["None among the latest jobs."]


def test_worker_counts_add_up(browser, mock_coordinator):
    workers = mock_coordinator.replies["/v1/workers"]["workers"]
    workers[0]["is_unresponsive"] = True
    workers[1]["state"] = "draining"
    sign_in(browser, mock_coordinator.url, "token")
    browser.wait_for_text("#workers td")

    assert [get_fact(browser, label) for label in ("Busy workers", "Other workers")] == ["998", "2"]


def test_a_comparison_keeps_numbers_on_one_line_and_names_automatic_values(browser, mock_coordinator):
    names = ["steps", "checkpoint_interval", "early_stopping_evaluations", "learning_rate_schedule"]
    settings = dict(zip(names, [100_000, 0, 10, "constant"], strict=True))
    mock_coordinator.progress.update(
        settings=settings, selection_metric="validation_hits_at_10", name="x" * 80
    )
    mock_coordinator.replies["/v1/jobs"]["differing_settings"] = names
    sign_in(browser, f"{mock_coordinator.url}/#/compare/{JOB_ID}", "token")
    browser.wait_for_text("#compared-jobs td", "100000")

    line_count = browser.evaluate_expression(
        """(() => {
          const range = document.createRange();
          range.selectNodeContents(document.querySelector("td[data-label=steps]"));
          return new Set([...range.getClientRects()].map(({ top }) => top)).size;
        })()"""
    )

    assert line_count == 1
    assert get_column(browser, "#compared-jobs", "checkpoint_interval") == ["auto"]
    browser.wait_for_text("#compared-metrics", "hits@10")


def test_worker_that_stalls_in_bursts_is_named(browser, start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 60, machines=3)
    job = EndlessJob(cluster, small_dataset, 3, "--rebalance", "off")
    worker = job.get_workers()[1]
    sign_in(browser, get_url(cluster), cluster.token, job.job_id)

    def stall_until_named():
        cluster.pause_process(worker)
        time.sleep(1.5)
        cluster.resume_process(worker)
        time.sleep(0.5)
        notices = " ".join(browser.get_texts("#profile-notices p, #stragglers p"))
        return all(text in notices for text in (f"{worker} on machine", "its host", "the median")) and notices

    notices = wait_until(stall_until_named, "the dashboard's notices")
    assert "No straggler" not in notices
    last_worker = cluster.get_json(f"/v1/jobs/{job.job_id}/profile")["last_workers"][0]
    assert (last_worker["worker"], last_worker["reason"]) == (worker, "host")
    assert get_column(browser, "#profile-workers", "Last worker")[0] == worker


def test_a_forecasting_job_shows_its_errors_beside_the_baseline(browser, shared_cluster, tmp_path):
    dataset = make_sensor_graph().prepare_dataset(tmp_path)
    job_id = shared_cluster.submit_job(dataset, 2, "--window", 4, "--horizon", 3, "--steps", 3)
    summary = shared_cluster.finish_job(job_id, tmp_path / "run").read_summary()

    sign_in(browser, get_url(shared_cluster), shared_cluster.token, job_id)
    browser.wait_for_text("#forecast-errors", "step 3 ahead")

    keys = ["validation_mae", "test_mae", "test_mae_at_1", "test_mae_at_2", "test_mae_at_3"]
    for heading, prefix in {"MAE": "", "Last-value MAE": "last_value_"}.items():
        values = list(map(float, get_column(browser, "#forecast-errors", heading)))
        assert values == pytest.approx([summary[prefix + key] for key in keys], rel=1e-3)
