// A coordinator that sends the directives that a test gives it, and records heartbeats.
#pragma once

#include <atomic>
#include <map>

#include "control.pb.h"
#include "net/network.h"

namespace halograph {

// Thread-safe. It answers every heartbeat with that worker's directive, unless it is silent.
class ScriptedLeader final : public ConnectionHandler {
 public:
  // With term 0, the coordinator is a follower, which never answers.
  void set_term(uint64_t term) {
    const std::lock_guard lock(mutex_);
    term_ = term;
  }

  void set_silent(bool is_silent) {
    const std::lock_guard lock(mutex_);
    is_silent_ = is_silent;
  }

  void update_directive(const std::string& worker, const std::function<void(proto::Directive&)>& update) {
    const std::lock_guard lock(mutex_);
    update(workers_[worker].directive);
    send_directive(workers_[worker]);
  }

  // The latest one, with the latest inventory.
  proto::Heartbeat get_heartbeat(const std::string& worker) {
    const std::lock_guard lock(mutex_);
    return workers_[worker].heartbeat;
  }

  // Of all workers.
  int get_inventory_count() const { return inventory_count_; }

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
    const std::lock_guard lock(mutex_);
    proto::Heartbeat heartbeat;
    check_invariant(heartbeat.ParseFromString(message), "a heartbeat is well-formed");
    WorkerRecord& record = workers_[heartbeat.worker().name()];
    inventory_count_ += heartbeat.has_inventory() ? 1 : 0;
    record.has_inventory =
        heartbeat.has_inventory() || (record.has_inventory && record.connection == connection);
    // The tests store one job, so any change replaces the whole inventory.
    if (!heartbeat.has_inventory() && heartbeat.stored_jobs().empty() &&
        heartbeat.removed_job_ids().empty()) {
      *heartbeat.mutable_stored_jobs() = record.heartbeat.stored_jobs();
    }
    record.heartbeat = std::move(heartbeat);
    record.connection = connection;
    send_directive(record);
  }

  void handle_close(const std::shared_ptr<Connection>& connection, CloseReason /*reason*/) override {
    const std::lock_guard lock(mutex_);
    for (auto& [name, record] : workers_) {
      record.connection = record.connection == connection ? nullptr : record.connection;
    }
  }

 private:
  struct WorkerRecord {
    std::shared_ptr<Connection> connection;
    proto::Heartbeat heartbeat;
    proto::Directive directive;
    bool has_inventory = false;
  };

  void send_directive(const WorkerRecord& record) const {
    if (record.connection && !is_silent_ && term_ > 0) {
      proto::Directive directive = record.directive;
      directive.set_leader_term(term_);
      directive.set_request_inventory(!record.has_inventory);
      record.connection->send_message(directive.SerializeAsString());
    }
  }

  std::mutex mutex_;
  std::atomic<int> inventory_count_ = 0;
  uint64_t term_ = 0;
  bool is_silent_ = false;
  std::map<std::string, WorkerRecord> workers_;
};

}  // namespace halograph
