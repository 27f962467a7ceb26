# Creates the database, loads documents.json as issues, and serves Redmine on the loopback port ARGV[0].
require 'webrick'
require './redmine/config/environment'

# With SQLite's default journal, a write fails while another thread reads.
ActiveRecord::Base.connection.execute('PRAGMA journal_mode = WAL')
ActiveRecord::Migration.verbose = false
ActiveRecord::MigrationContext.new(Rails.root.join('db/migrate').to_s, ActiveRecord::SchemaMigration).migrate
ActiveRecord::Base.descendants.each(&:reset_column_information)
Redmine::DefaultData::Loader.load('en')
Setting.rest_api_enabled = '1'

# The zone is far from UTC, so that a time filter that depends on it returns wrong rows.
reader = User.find_by!(login: 'admin')
reader.update_column(:must_change_passwd, false)
reader.pref.update!(time_zone: 'Auckland')
Token.create!(user: reader, action: 'api').update_column(:value, ARGV[1])

project = Project.create!(name: 'Records', identifier: 'records', is_public: false)
statuses = IssueStatus.sorted.to_a
JSON.parse(File.read('documents.json')).each_slice(500) do |documents|
  Issue.insert_all!(documents.map do |document|
    id = document['Number']
    time = Time.iso8601(document['Time'])
    time = Time.utc(2020) if time.year == 1
    {
      id: id, root_id: id, lft: 1, rgt: 2, project_id: project.id, tracker_id: project.trackers.first.id,
      status_id: statuses[id % statuses.size].id, priority_id: IssuePriority.default.id, author_id: reader.id,
      subject: document['Title'], description: document['Body'].presence, estimated_hours: document['Amount'].presence,
      created_on: time, updated_on: time + id.hours, closed_on: id.even? ? time + 1.day : nil
    }
  end)
end

# WEBrick writes the header and the body separately, so Nagle's algorithm would delay each reply by 40 ms.
disable_nagle = ->(socket) { socket.setsockopt(:TCP, :NODELAY, true) }
Rails.logger.level = :warn
Rack::Handler::WEBrick.run(Rack::Deflater.new(Rails.application),
                           Host: '127.0.0.1', Port: ARGV[0].to_i, AccessLog: [], AcceptCallback: disable_nagle)
