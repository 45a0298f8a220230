// The handlers of the API's routes, which docs/reference/api.md describes. They report failure by throwing.
#pragma once

#include "coordinator/api/api_call.h"

namespace halograph {

// submission_handlers.cc
ApiResponse handle_submit_job(ApiCall& call);
ApiResponse handle_submit_sweep(ApiCall& call);

// resume_handler.cc
ApiResponse handle_resume_job(ApiCall& call);

// update_handler.cc
ApiResponse handle_update_job(ApiCall& call);

// job_handlers.cc
ApiResponse handle_list_jobs(ApiCall& call);
ApiResponse handle_get_job(ApiCall& call);
ApiResponse handle_get_progress(ApiCall& call);
ApiResponse handle_get_profile(ApiCall& call);
ApiResponse handle_get_logs(ApiCall& call);
ApiResponse handle_cancel_job(ApiCall& call);
ApiResponse handle_cancel_sweep(ApiCall& call);
ApiResponse handle_delete_job(ApiCall& call);
ApiResponse handle_request_checkpoint(ApiCall& call);

// checkpoint_handlers.cc
ApiResponse handle_get_checkpoint(ApiCall& call);
ApiResponse handle_get_manifest(ApiCall& call);
ApiResponse handle_get_piece(ApiCall& call);
ApiResponse handle_get_piece_urls(ApiCall& call);

// history_handlers.cc
ApiResponse handle_get_history(ApiCall& call);
ApiResponse handle_list_steps(ApiCall& call);

// download_handlers.cc
ApiResponse handle_begin_download(ApiCall& call);
ApiResponse handle_renew_download(ApiCall& call);
ApiResponse handle_end_download(ApiCall& call);

// upload_handlers.cc
ApiResponse handle_create_upload(ApiCall& call);
ApiResponse handle_put_upload_piece(ApiCall& call);
ApiResponse handle_get_upload_urls(ApiCall& call);

// cluster_handlers.cc
ApiResponse handle_get_health(ApiCall& call);
ApiResponse handle_list_workers(ApiCall& call);
ApiResponse handle_drain_machine(ApiCall& call);
ApiResponse handle_get_drain(ApiCall& call);
ApiResponse handle_undrain_machine(ApiCall& call);
ApiResponse handle_remove_machine(ApiCall& call);
ApiResponse handle_bootstrap_cluster(ApiCall& call);
ApiResponse handle_get_caller(ApiCall& call);
ApiResponse handle_list_users(ApiCall& call);
ApiResponse handle_create_user(ApiCall& call);
ApiResponse handle_update_user(ApiCall& call);
ApiResponse handle_delete_user(ApiCall& call);

// coordinator_handler.cc
ApiResponse handle_replace_coordinator(ApiCall& call);

// metrics_handler.cc
ApiResponse handle_get_metrics(ApiCall& call);

}  // namespace halograph
