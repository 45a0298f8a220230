#include "checkpoint/replica_sender.h"

#include <algorithm>
#include <array>

#include "common/concurrent_tasks.h"
#include "common/scope_exit.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// A TLS handshake costs as much as the rest of a small checkpoint. A firewall may drop a connection that
// stays idle for longer.
constexpr Duration kMaxConnectionIdleTime = 30s;
// A transfer is duplicated once it has run this long, if its rest takes kMinSpeedup times as long as the
// duplicate.
constexpr Duration kMinMeasurementTime = 1s;
constexpr double kMinSpeedup = 2;
constexpr Duration kIdleCheckInterval = 100ms;

}  // namespace

bool is_same_member(const proto::Member& left, const proto::Member& right) {
  return left.worker() == right.worker() && left.machine() == right.machine() &&
         left.address() == right.address();
}

// One call of replicate_pieces. A stream has the index of its target.
class ReplicaSender::Attempt {
 public:
  Attempt(ReplicaSender& sender, const ReplicationRequest& request)
      : sender_(sender), request_(request), condition_(sender.runtime_.make_condition_variable()) {
    for (OutgoingPiece* piece : request.pieces) {
      Task& task = tasks_.emplace_back(Task{*piece});
      for (size_t stream = 0; stream < request.targets.size(); ++stream) {
        if (is_holder(stream, task)) {
          task.transfers[stream] = {sender.runtime_.get_time()};
        }
      }
    }
  }

  void run_stream(size_t stream) {
    const ScopeExit release_tasks([&] {
      const std::lock_guard lock(mutex_);
      for (Task& task : tasks_) {
        task.transfers.erase(stream);
      }
      condition_->notify_all();
    });
    while (Task* task = wait_for_task(stream)) {
      try {
        run_task(stream, *task);
      } catch (const Error&) {
        if (!is_finished(*task)) {
          throw;
        }
      }
    }
  }

  // Requires mutex_ while a stream runs.
  bool are_all_tasks_finished() const { return std::ranges::all_of(tasks_, &Task::is_finished); }

 private:
  struct Task {
    OutgoingPiece& piece;
    std::map<size_t, TransferProgress> transfers;  // by stream
    bool is_finished = false;
  };

  bool is_finished(const Task& task) {
    const std::lock_guard lock(mutex_);
    return task.is_finished;
  }

  // Returns null once all tasks are finished.
  Task* wait_for_task(size_t stream) {
    std::unique_lock lock(mutex_);
    while (!are_all_tasks_finished()) {
      const Instant now = sender_.runtime_.get_time();
      if (Task* task = select_task(stream, now)) {
        task->transfers[stream] = {now};
        return task;
      }
      condition_->wait_for_notification(lock, now + kIdleCheckInterval);
    }
    return nullptr;
  }

  // This and the next two functions require mutex_.
  Task* select_task(size_t stream, Instant now) {
    const auto find_task = [&](const auto& is_selected) {
      const auto task = std::ranges::find_if(
          tasks_, [&](const Task& candidate) { return !candidate.is_finished && is_selected(candidate); });
      return task == tasks_.end() ? nullptr : &*task;
    };
    const auto is_started = [&](const Task& task) {
      return task.transfers.empty()
                 ? task.piece.acknowledged_byte_counts.contains(request_.targets[stream].worker())
                 : task.transfers.contains(stream);
    };
    if (Task* started_task = find_task(is_started)) {
      return started_task;
    }
    if (Task* unassigned_task = find_task([](const Task& task) { return task.transfers.empty(); })) {
      return unassigned_task;
    }
    return find_task([&](const Task& task) { return should_duplicate(stream, task, now); });
  }

  bool should_duplicate(size_t stream, const Task& task, Instant now) const {
    const auto totals = sender_.totals_.find(request_.targets[stream].worker());
    if (totals == sender_.totals_.end()) {
      return false;
    }
    const uint64_t byte_count = task.piece.encoded.piece.byte_count();
    const double duplicate_seconds = convert_to_seconds(totals->second.duration) *
                                     static_cast<double>(byte_count) /
                                     static_cast<double>(totals->second.byte_count);
    return std::ranges::all_of(task.transfers, [&](const auto& transfer) {
      const auto [start_time, start_offset, offset] = transfer.second;
      return now - start_time >= kMinMeasurementTime &&
             static_cast<double>(byte_count - offset) * convert_to_seconds(now - start_time) >
                 kMinSpeedup * duplicate_seconds * static_cast<double>(offset - start_offset);
    });
  }

  bool is_holder(size_t stream, const Task& task) const {
    return task.piece.holder && is_same_member(*task.piece.holder, request_.targets[stream]);
  }

  void run_task(size_t stream, Task& task) {
    const auto get_priority = [&] {
      if (is_finished(task)) {
        throw_error(ErrorCode::kAborted, "another target has stored the piece");
      }
      return request_.get_priority();
    };
    const PieceTransfer transfer{request_.targets[stream].address(),
                                 sender_.job_id_,
                                 task.piece.encoded.piece,
                                 get_priority,
                                 task.piece.min_transfer_duration * std::ssize(request_.targets),
                                 [&](uint64_t offset) { record_progress(stream, task, offset); }};
    if (!confirm_replica(stream, task, transfer)) {
      write_piece(stream, task, transfer);
    }
    const std::lock_guard lock(mutex_);
    task.piece.holder = request_.targets[stream];
    task.is_finished = true;
    condition_->notify_all();
  }

  bool confirm_replica(size_t stream, Task& task, const PieceTransfer& transfer) {
    if (const std::lock_guard lock(mutex_); !is_holder(stream, task)) {
      return false;
    }
    try {
      sender_.client_.read_range(transfer, 0, 0);
      return true;
    } catch (const Error& error) {
      const std::lock_guard lock(mutex_);
      if (error.get_code() != ErrorCode::kNotFound || task.is_finished) {
        throw;
      }
      task.piece.holder.reset();
      return false;
    }
  }

  void write_piece(size_t stream, Task& task, const PieceTransfer& transfer) {
    const EncodedPiece& encoded = task.piece.encoded;
    const std::string& target = request_.targets[stream].worker();
    std::map<std::string, uint64_t>& offsets = task.piece.acknowledged_byte_counts;
    std::unique_lock lock(mutex_);
    for (bool has_restarted = false;;) {
      const Instant start_time = sender_.runtime_.get_time();
      const uint64_t start_offset = offsets[target];
      task.transfers[stream] = {start_time, start_offset, start_offset};
      lock.unlock();
      const size_t header_offset = std::min<uint64_t>(start_offset, encoded.header.size());
      try {
        sender_.client_.write_range(transfer, start_offset,
                                    std::array{ByteView(encoded.header).substr(header_offset),
                                               encoded.payload.substr(start_offset - header_offset)});
        lock.lock();
        offsets.erase(target);
        sender_.totals_[target].byte_count += encoded.piece.byte_count() - start_offset;
        sender_.totals_[target].duration += sender_.runtime_.get_time() - start_time;
        return;
      } catch (const Error& error) {
        lock.lock();
        // The leader replaces a target that is reported, and the next one would start at offset 0.
        const bool is_reset_after_progress = error.get_code() == ErrorCode::kUnavailable &&
                                             offsets[target] > std::max(start_offset, encoded.header.size());
        // A target that refuses a chunk has no partial file, perhaps because it restarted.
        const bool is_refused = error.get_code() == ErrorCode::kIo;
        if (is_refused) {
          offsets.erase(target);
        }
        const bool may_restart = is_refused && start_offset > 0 && !std::exchange(has_restarted, true);
        if (!is_reset_after_progress && !may_restart) {
          throw;
        }
      }
    }
  }

  void record_progress(size_t stream, Task& task, uint64_t offset) {
    std::unique_lock lock(mutex_);
    task.piece.acknowledged_byte_counts[request_.targets[stream].worker()] = offset;
    task.transfers[stream].offset = offset;
    const TransferProgress progress = task.transfers[stream];
    lock.unlock();
    request_.report_progress(task.piece, request_.targets[stream], progress);
  }

  ReplicaSender& sender_;
  const ReplicationRequest& request_;
  // It also guards the pieces' transfer state and sender_.totals_.
  std::mutex mutex_;
  std::unique_ptr<ConditionVariable> condition_;
  std::vector<Task> tasks_;
};

ReplicaSender::ReplicaSender(Network& network, Runtime& runtime, std::string job_id,
                             Duration response_timeout)
    : runtime_(runtime),
      job_id_(std::move(job_id)),
      client_(network, runtime, response_timeout, kMaxConnectionIdleTime) {}

void ReplicaSender::replicate_pieces(const ReplicationRequest& request) {
  Attempt attempt(*this, request);
  try {
    run_concurrent_tasks(runtime_, "replica-stream", request.targets.size(),
                         [&](size_t stream) { attempt.run_stream(stream); });
  } catch (const Error&) {
    if (!attempt.are_all_tasks_finished()) {
      request.get_priority();  // The first target may have failed before a cancellation ended the others.
      throw;
    }
  }
}

}  // namespace halograph
