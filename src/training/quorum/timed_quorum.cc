#include <mutex>

#include "training/quorum/lead_estimator.h"
#include "training/quorum/quorum.h"
#include "training/quorum/quorum_reducer.h"

namespace halograph {
namespace {

// On Lane::kReduction, the empty message with which the quorum thread announces an element of UpdateQueue.
constexpr uint8_t kUpdateNoticeTag = 1;
// Likewise, that it has sent a pass. Messages that follow the pass then cannot delay it.
constexpr uint8_t kPassNoticeTag = 2;

// From the quorum thread to the training thread.
struct UpdateQueue {
  std::mutex mutex;
  std::deque<ReducedUpdate> updates;
  std::exception_ptr error;  // follows the last update
};

void notify_training_thread(Transport& transport, uint8_t tag) {
  transport.send_message(transport.get_partition(), Lane::kReduction, tag, {}, TrafficClass::kAllReduce);
}

void forward_own_passes(Transport& transport, QuorumReducer& reducer) {
  transport.post_receive({transport.get_partition(), Lane::kQuorum, kOwnPassTag},
                         [&transport, &reducer](const Bytes& message) {
                           reducer.send_pass(decode_pass(message));
                           notify_training_thread(transport, kPassNoticeTag);
                           forward_own_passes(transport, reducer);
                         });
}

// Runs until the transport is aborted.
void reduce_updates(Transport& transport, Runtime& runtime, const QuorumSettings& settings, double share,
                    UpdateQueue& queue) {
  try {
    QuorumReducer reducer(transport, settings.shape, settings.segments, settings.weights);
    forward_own_passes(transport, reducer);
    for (Step step = settings.first_step;; ++step) {
      ReducedUpdate update =
          reducer.reduce_update(step, [&](PassCollector& collector, std::span<const PartitionId> /*group*/) {
            return collector.decide_update(step, share, runtime);
          });
      reducer.replace_slow_owners(update.participation);
      {
        const std::lock_guard lock(queue.mutex);
        queue.updates.push_back(std::move(update));
      }
      notify_training_thread(transport, kUpdateNoticeTag);
    }
  } catch (...) {
    const std::lock_guard lock(queue.mutex);
    queue.error = std::current_exception();
  }
  notify_training_thread(transport, kPassNoticeTag);
  notify_training_thread(transport, kUpdateNoticeTag);
}

class TimedQuorum final : public Quorum {
 public:
  TimedQuorum(Transport& transport, QuorumSettings settings, double share)
      : transport_(transport),
        partition_(transport.get_partition()),
        shape_(settings.shape),
        lead_estimator_(partition_, shape_, settings.first_step) {
    transport.start_quorum_thread(
        [settings = std::move(settings), share, queue = queue_](Transport& own_transport, Runtime& runtime) {
          reduce_updates(own_transport, runtime, settings, share, *queue);
        });
  }

  PhaseSet plan_pass(Step step, StepRules rules, std::span<const Step> sent_versions) override {
    const int64_t lead = rules.allows_late_passes ? lead_estimator_.get_lead() : 0;
    header_ = {.step = step,
               .phases = rules.is_stale ? choose_sent_phases(step, lead, sent_versions)
                                        : shape_.make_scheduled_pass(partition_, step).phases,
               .is_barrier = rules.is_barrier ? 1U : 0U};
    return header_.phases;
  }

  void submit_pass(std::span<const float> values, std::span<const Step> sent_versions) override {
    header_.deadline = std::min(get_row_deadline(sent_versions), header_.step + 1 + shape_.get_max_lag());
    transport_.send_message(partition_, Lane::kQuorum, kOwnPassTag, encode_pass(header_, values),
                            TrafficClass::kAllReduce);
    if (!has_failed()) {
      transport_.receive_message(partition_, Lane::kReduction, kPassNoticeTag);
    }
  }

  ReducedUpdate wait_for_update() override {
    transport_.receive_message(partition_, Lane::kReduction, kUpdateNoticeTag);
    std::unique_lock lock(queue_->mutex);
    if (queue_->updates.empty()) {
      std::rethrow_exception(queue_->error);
    }
    ReducedUpdate update = std::move(queue_->updates.front());
    queue_->updates.pop_front();
    lock.unlock();
    lead_estimator_.observe_update(update.participation);
    return update;
  }

 private:
  bool has_failed() const {
    const std::lock_guard lock(queue_->mutex);
    return queue_->error != nullptr;
  }

  Transport& transport_;
  PartitionId partition_;
  QuorumShape shape_;
  LeadEstimator lead_estimator_;
  PassHeader header_;
  std::shared_ptr<UpdateQueue> queue_ = std::make_shared<UpdateQueue>();
};

}  // namespace

std::unique_ptr<Quorum> make_timed_quorum(Transport& transport, QuorumSettings settings, double share) {
  return std::make_unique<TimedQuorum>(transport, std::move(settings), share);
}

}  // namespace halograph
